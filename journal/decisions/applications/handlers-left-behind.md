# Leaving a stuck handler behind

Status: partly replaced by [Guarding handlers by public means](guard-by-public-means.md).

The present design is in [replacing a stuck loop's thread](replacing-a-stuck-thread.md).

This narrows the halt that [every handler on the loop](handlers-on-the-loop.md) chose.

## The problem

A bar reaches the other nodes 1.25 s after a run sticks. A handler that blocks on every key, as on a database that has stopped
answering, sticks on all five nodes well within that time, and each halted. No agreement between the nodes can help: a node whose loop is
stuck is as good as down. The loop must be able to get out of the run.

## Options

| Option | Verdict |
|---|---|
| Halt the nodes one at a time | Still five restarts, and the loops that wait their turn serve nobody. |
| Every run on a helper thread | 200 to 400 µs an order, as measured before |
| Helper threads for a jar once it opens a file or starts a thread | One line in a library would again cost an application the fast path. |
| Give the loop a new thread, and leave the old one | The stuck stack is in the middle of a turn and of Netty's read. |
| Run handlers on a virtual thread that the loop carries | Chosen. It costs 2.4 to 3.3 µs an order of five runs; see [the figures](../values/binding-without-jackson.md). |

When a virtual thread waits for a socket, a lock or a monitor, its carrier is free. An interrupt then closes the socket, so such a run is
simply stopped. Any other wait is left behind, to end on a spare thread if it ever can. It must be allowed to end, or it would keep
its place in a lock's queue for ever.

A wait in native code, or a computation in the JDK, holds the carrier. Two things keep that off the loop:

- **A trial.** A handler's first 20 runs are on a spare thread, so one that sticks on every key never gets onto a loop.
- **A mark before calls for files, processes and networks,** which moves the rest of that run to a spare thread. Without it, a name
  server that stopped answering would still have halted every node.

A run is left behind only after its records have been ended, and only if its stack then shows it in the jar's own code. Otherwise it
might wake in the middle of a call to the engine, on another thread.

`StuckHandlerTest` makes a handler stick on 30 keys of three nodes at once, in a wait after its trial and in a computation during it. Runs
are left behind on more than one node, and none halts.

## What is left

- The JDK has no public way to choose a carrier, so this needs `--add-opens` and one private constructor. Without them, a node warns, and
  only the trial protects it.
- A handler that has passed its trial, and then computes in the JDK or waits in its own native code on several nodes at once, still
  halts each of those once.
- A run that is left behind while it computes keeps a core busy until the node restarts. Eight bars on one handler bar every key, which
  bounds their number.
- Applications on the node's own class path run directly on the loop, as before.
