# Answers go to a spool, and calls reserve nothing

Status: in force.

**Problem.** A third party's call started only while free memory would hold 64 KiB for every call in flight
([why](../../bugs/effects/answers-suddenly-grow.md)). That allows a node 16,000 calls, and fewer while it caches rows. At peak, payment and courier
have about 56,000 in flight: 11,000 on each of five nodes, and 14,000 on each of four. With one node down, 75,000 orders a second settled and the
backlog grew, although the lab's answers have about 30 bytes. The margin was not even sound. A reply is read up to 1 MiB so that rules can judge it, and
nothing counted a body that was still arriving.

| Option | Verdict |
|---|---|
| Reserve the size of recent answers | The design before the margin. It kept 876 answers of 60 KB in a budget of 4 MiB. |
| Stop reading the sockets | Not built. Groups share HTTP/2 connections, so one stuck group would stop the others, and its answers would time out into doubt. One read of compressed answers can also unpack to hundreds of megabytes. |
| Log the answer at once | Not built as the bound. Answers pile up exactly when the log takes nothing: with no majority, or with backups behind. |
| **Write the body to a local file** | Built. It needs nothing of any other node. |

**The design.** An answer that finds the budget tight, and its queue's own part used, goes to a file of its own in `spool/`. Its call counts as in flight until it
is read back, and the queue starts no other, so the spool never holds more than the calls that were already under way. Each loop keeps 16 MiB of bodies that are
still arriving, and appends the rest to such files. Nothing is synced: after a crash the call is in doubt, as it would be with its answer in memory.

On a full disk there is no spool, so calls are then limited to what the queue's own memory could answer at 64 KiB each. If the disk fills while more are in flight,
and memory is spent too, the answer is given up as a timeout would be. The alternative is to run out of heap, which gives up all of them.

**Cost.** In the usual case, one comparison for each answer, in place of two atomic additions that all loops shared. That is too small to time.

**Wrong guess.** The first rule for reading back compared the queue's *active* bytes with its own part. Those include the calls in flight, and so the spooled
calls themselves: under a budget that others kept tight, they would have waited for ever. It compares the bytes of answers alone.

**Tests.** `AnswerMemoryTest`, `ArrivingBodiesTest`, and the planted mistake 22, which seed 26 caught. The simulator's answers of 30 bytes never reach the
spool. With 6 KB in every second answer, 200 seeds spooled 5, and with 30 KB, 24.
