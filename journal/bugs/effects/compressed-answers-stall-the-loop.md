# A burst of compressed answers deposes its primary

Status: fixed.

Fixed.

**Found by** a model, in the first runs of [the spool](../../decisions/effects/spooled-answers.md) on real processes.

**How it showed.** Three nodes had heaps of 256 MiB, and shared four cores. An at-most-once provider held 3,000 calls over HTTP/1.1, and then answered all of them with 2 KB of gzip that unpacks to 1 MB.
Another node took the group over. Two answers reached their handler, and the other 2,998 calls were left in doubt.

**Cause.** The spool bounds memory, but nothing bounded time. All the answers were in the sockets at once, so one turn of the loop unpacked and spooled 3 GB.

**Fix.** A turn unpacks 4 MiB. Further compressed bodies wait as they came, under the same limit on memory as bodies that are still arriving.
The same run then handled all 3,000 in 9 s with no change of primary. The spool held 4 files at most, where it had held 2,926. A plain answer pays two comparisons.

**Not built.** The server's way of pausing sockets in a long turn. It lets reads under 2 KiB through, which is about what each of these answers is.

**What held before the fix,** on the same nodes, with each answer handled once:

| Calls | Answer | HTTP | Handler | Most files in the spool |
|---|---|---|---|---|
| 3,000 | 60 KB | 1.1 | 3 ms | 2,599 |
| 2,000 | 1 MB | 1.1 | 2 ms | 1,911 |
| 2,000 | 500 KB, interleaved | 1.1 | quick | 1,947 |
| 3,000 | 300 KB, interleaved | 2 | 2 ms | 2,967 |
| 3,000 | 1 MB as gzip | 2 | quick | 2,827 |

**Test.** `ArrivingBodiesTest.aBurstOfCompressedRepliesIsUnpackedOverManyTurns`.
