# A checkpoint's thread held up its whole node, which was then taken for down

Status: fixed.

**Found by** a model, running the fault scenarios at full size on eight busy cores.

**How it showed.** Healthy nodes lost their groups to view changes for "the primary's node is down or cut off", and their peers heard them again
a moment later. With `-Xlog:safepoint`, one such change fell inside a wait of 809 ms to reach a safepoint whose work took under 1 ms.

**Cause.** Checkpoints and snapshots ran at nice 15, and so at a 28th of another thread's share of a core. Each of the collector's pauses waits until
every thread that runs Java code has stopped, and a thread stops only when it runs. Heartbeats and loops stood still meanwhile. In another run
`-XX:+SafepointTimeout` named the threads that were over 120 ms late: 13 of the 16 were a `store-writer`, and one wait was 617 ms. It takes other busy processes on the same cores: the node's own
Java threads leave the cores free as they stop.

**Fix.** `bin/node-jvm.options` gives those threads nice 5. A JVM with one such thread, on one core beside four busy loops, had these longest safepoints in 4 s:

| Nice | 15 | 10 | 5 | 0 |
|---|---|---|---|---|
| Longest safepoint | 606 ms | 215 ms | 59 ms | 18 ms |

At nice 5, full runs of `in-doubt`, `rolling-restart` and `power-cut` on the same cores named no late thread in 13 minutes, and the last two had no false view change.
The wait still grows with the number of busy threads for each core. It does not explain every false view change of those runs: one, while the nodes were cold, had no long safepoint.

**Cost.** Where a checkpoint and a loop want the same core, the checkpoint now gets a quarter of it, and got a thirtieth. That may lengthen waits at peak, which was not measured.

**Tried and failed.** Nothing. Nice 0 was not chosen, because [checkpoints at the loops' priority](../../measurements/speed/speed.md) once came as bursts that overloaded the nodes.

**Test.** `NodeOptionsTest.aCheckpointsThreadYieldsTooLittleToHoldUpASafepointForLong` reads the priority that the shipped options give a real JVM's thread. The wait itself
is the kernel's, and no deterministic test shows it.
