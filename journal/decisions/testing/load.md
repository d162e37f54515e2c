# A load that is not what is measured

Status: in force.

The target is 160,000 orders a second on a machine that also runs five nodes and five services. The
load must offer more than that in about four cores, and its own delays count in every wait.

A shopper is one thread with its own customers, client, connections and history. Every shopper draws
the whole Poisson stream and keeps the arrivals of its own customers, so the arrivals are exact with
no shared state, in one process or on several machines. Histories are written on another thread, and
the process has a node's JVM options, so that neither a disk nor a collector's pause is charged to the cluster.
It first ran on ZGC with a growing heap, [which collapsed](../../measurements/speed/holding-the-peak.md#it-was-the-lab-a-third-time).

That first version was measured alone, at 200,000 orders and 50,000 reads a second on five shoppers, against five
ports that answered at once. These are single runs on a 32-core machine that was busy with other work.

| A shopper sends what is due every | Cores | Wait p50 / p99 | Load average |
|---|---|---|---|
| 250 µs | 4.9 | 3.6 / 181 ms | 90 |
| 500 µs | 3.7 | 1.2 / 24 ms | 62 |

Each step costs a write to each node, so a shopper with 10,000 orders a second or more takes the
longer step, and pays a quarter of a millisecond of mean wait for it. The two runs had different
neighbours, so the size of the gain is uncertain, and the tails say little about a quiet machine. In
the second each shopper was 80% busy. The profile had no method above 10%: writing the order's JSON
came first, then the client's encoding and parsing.

One thread cannot offer much more than 45,000 orders a second on that machine, and one key has one
thread. For more headroom at high rates, raise `--shoppers`.
