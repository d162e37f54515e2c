# A nearly full disk holds calls back, and those hold expiry back

Status: fixed.

**Found by.** A model, [tracing the collapse at the peak](../../measurements/speed/where-the-time-goes.md).

**How it showed.** The headline benchmark began with 18.5 GB free, where it needs 22 to 25. From second 82 the nodes refused up to 91,000 attempts a second, while most cores were idle. Calls left 3.5 s late at p99, and 17.7 s in another run.
The audits were clean. The lab's `--disk-size` repeats it.

**Cause.** A node that is short of disk refuses commands, as it should. It also lets a third party have only as many calls in flight as memory could hold answers for, about 50 a group (`Dispatcher.hasRoomForCall`).
The calls that wait keep their orders from expiring, and expiry is what would free the disk. That loop was read in the code, and not traced.

Every such call also lost its slot, and became a whole effect, which costs more.

**Fix.** The spool takes answers down to 256 MiB free, and commands stop well above that. Each primary now counts its share of the difference as room, which at the peak is over 500 more calls to each third party. Slots obey the same rule.
The queues of one primary each count that share whole, since the node's spare memory is not counted at all. An answer that fits nowhere is a timeout, as on any disk, so [calls that cannot be repeated go without that room](a-short-disk-loses-answers.md).

**Test.** `AnswerMemoryTest.theDisksReserveCountsAsRoomForAThirdPartysAnswers`. It made 8 calls where 300 had room. The fix has not been run on real nodes, and the 500 are arithmetic.
