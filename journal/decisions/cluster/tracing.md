# Tracing

Status: in force.

## The problem

A call may leave minutes after its command, from another node, so a caller's trace ended at Semel.

## The design

The engine only copies 55 characters from a command to its effects, their outcome handlers' effects, and messages. Spans are made where the clocks and sockets are: at the API, and at each attempt.
So the modules that the simulator runs know nothing of OpenTelemetry, no span stays open across a wait, and a fail-over needs no work. The price is that outcome handlers and messages have no spans.

A message can go to a group whose nodes are of level 6, where an unknown notice is malformed.

| Option | |
|---|---|
| A new notice, once every node has been heard at level 7 | Loses traces whenever a node is down, and a node can still go back |
| Ask the target | The question is a new notice too |
| **A failure notice with a ticket that no message has** | Level 6 ignores it already |

## Cost

When it is off, the library is not started, a request meets one test for null, and each effect and outcome one more look through its tagged fields. That was not measured by itself.

Three nodes on 16 quiet cores, with 192 clients that each await one call, and a collector in Python. Each row is two runs of 4 s after one start, and the compilers were still busy. The later rows had restarted on the first's data, so they overstate the cost.

| `sample` | Commands a second | Nodes' CPU each, µs |
|---|---|---|
| Off | 19,800 and 19,600 | 242 and 209 |
| 0.001 | 17,400 and 18,100 | 278 and 247 |
| 1 | 14,600 and 15,200 | 357 and 300 |

**Tests.** `TracingTest`, on real processes with a stand-in for the collector. No real collector and no node of level 6 has been tried.
