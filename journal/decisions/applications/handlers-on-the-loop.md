# Every handler on the loop

Status: partly replaced by [Replacing a stuck loop's thread](replacing-a-stuck-thread.md).

The present design is in [replacing a stuck loop's thread](replacing-a-stuck-thread.md).

This replaces the choice between two paths in [handlers that hang](handlers-that-hang.md). Most runs that cannot be stopped
are now [left behind](handlers-left-behind.md), and halt no node.

## The problem

A jar that used anything which might ignore a stop had its handlers run on helper threads, while the loop waited. One
`String.split` was enough, and so was nearly any library. The benchmark never saw this, because its Larkfield uses no library.
So Larkfield was written again as a user would write it (`examples/larkfield-plain`). The scan tripped on Jackson's use of `VarHandle`.

All figures are from a 32-core machine that was busy with other work, at a load average of 70 to 140.

| | Handlers alone, µs of CPU an order | Three nodes at 3,000 orders/s, µs of CPU an order | p99 wait there |
|---|---|---|---|
| Plain, on helper threads | 215 to 398 | 1,684 | 1,317 ms |
| Plain, on the loop | 17 to 24 | 1,298 and 1,482 | 37 and 42 ms |
| Tuned, on the loop | 6 to 8 | 883 and 1,615 | 231 and 14 ms |

The first column is an order's five runs through the guard and the test kit, in the last five of eight 3 s samples. It is what
the change gains by itself. The others are `bin/larkfield bench --nodes 3 --rate 3000 --warm-up 35 --duration 15`, with 2 GB heaps
and clean audits. At so low a rate most of that is not handlers, and the machine's load moves it by more than the choice of application does, so only the first column supports a comparison.

## What to do with a run that cannot be stopped

Only halting the process ends it. The danger is that the client's retry, or the pending outcome, then halts the next primary.

| Option | Verdict |
|---|---|
| Commit a bar to the group's log | The stuck loop is the one that runs that log. |
| Commit a mark before each run | It would double the commits of every order. |
| Carry bars in heartbeats | The bar would always arrive before the fail-over. But there is no acknowledgement, and the host, its wire format and the simulator would all need to know of handlers. The command line would need a route anyway. |
| Exchange a mergeable list over the operator's HTTP route | Chosen. It runs on no worker loop, and sends nothing after a node's start unless there is a bar. |

The control loop keeps sending heartbeats while a worker is stuck, so no view changes until the halt. That leaves 1.75 s between
the bar and the halt, and the node then waits up to a second more for its disk and its peers' answers. `StuckHandlerTest` would
show a second halt if a later change made groups fail over sooner.

- **One key first, and every key after a second restart.** Barring every key at once would let one customer's input stop all
  orders until an operator came. Never doing so would let a handler that sticks on all keys halt nodes without end.
- **No expiry.** A pending outcome would halt a node each time that its bar expired.
- **Regular expressions are made stoppable.** They are the one common way for a client's input to cause such a run, and with helper
  threads they cost no restart. The jar's calls get a `CharSequence` whose `charAt` is a stop point. The figures above include it.

## Telling stuck from starved

The watchdog used to charge a runnable thread at least a fifth of each tick, and a whole tick if it had used no CPU, since Java
calls a thread in a socket read runnable. That was tolerable while the worst result was one failed command. Now it asks the kernel for
the thread's state, and charges only CPU time and real blocking.

| A run that needs 0.4 s of CPU | Before | Now |
|---|---|---|
| At nice 16, on one core with a spinning process | Stopped | Succeeds after 20 s |
| With the process stopped for 8 s | Not run | Succeeds after 9 s |

## What is left

- Runs that begin on several nodes before the first bar each halt their node. A handler that blocks on every key can so restart
  all nodes once, together. With helper threads it cost no restart. This is the price of the change.
- A node that is cut off when it sticks cannot tell the others, so the next primary sticks too.
- A node that was down asks for the bars while it reads its disk, and does not wait for the answer before it can lead.
- A run that waits for a lock held by a starved thread is charged for the wait.
- Applications on the node's own class path get no stop points, so a loop in one of them now halts the node.
