# A short disk and a small heap lose answers that cannot be asked for again

Status: fixed.

**Found by.** A model, [trying full disks](../../measurements/checks/trying-admission-and-full-disks.md).

**How it showed.** One node had a heap of 400 MB and 390 MB of free disk. It made 4,800 calls to six at-most-once destinations, whose answers had 64 KB each. 116 effects became unknown although their service had answered, and 34 on `b3d71c79`. None was called twice.

**Causes.**

- On a short disk, only the calls in flight had to fit in memory. The answers that awaited their handlers were not counted.
- [The disk's reserve counted as room](nearly-full-disk-holds-calls-back.md), but handlers write into the same space, and each destination counted its primary's whole share.

**What failed.** Dividing that share among the destinations still lost 116.

**Fix.** What a queue already holds counts. The reserve does not count while a call is in flight that cannot be repeated. Two runs then lost none.
A call with an idempotency key keeps the reserve, since it is asked again if its answer fits nowhere. Calls that began before the disk was short are still not bounded.

**Tests.** `AnswerMemoryTest.butNotForAnswersThatCannotBeAskedForAgain` and `MemoryShareTest.answersThatAwaitTheirHandlersTakeTheRoomOfThoseToCome`.
