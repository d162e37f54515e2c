# A short disk and a small heap lose answers that cannot be asked for again

Status: fixed.

**Found by.** A model, [trying full disks](../../measurements/checks/trying-admission-and-full-disks.md).

**How it showed.** One node had a heap of 400 MB and 390 MB of free disk. It made 4,800 calls to six at-most-once destinations, whose answers had 64 KB each. 116 effects became unknown although their service had answered, and 34 on `b3d71c79`. None was called twice.

**Causes.**

- On a short disk, only the calls in flight had to fit in memory. The answers that awaited their handlers were not counted.
- [The disk's reserve counted as room](nearly-full-disk-holds-calls-back.md), but handlers write into the same space, and each destination counted its primary's whole share.

**What failed.** Dividing that share among the destinations still lost 116.

**Fix.** What a queue already holds counts. The reserve does not count while a call is in flight that cannot be repeated. Two runs then lost none.
A call with an idempotency key keeps the reserve, since it is asked again if its answer fits nowhere.

**A second fix.** Calls that began before the disk was short were still not bounded. In a test, the disk filled while 1,000 were in flight, and answered calls became unknown. No count of the disk's room can prevent that, since another program may take it.
So a call that cannot be repeated now holds 64 KiB of the primaries' memory from its start, and its answer never needs the disk. A longer reply tries the spool, and otherwise stays in memory until the next entry judges and cuts it.

**Cost.** Such calls may hold a quarter of that memory, or their queue's own part. That is about 4,600 in flight on a node with the default heap, and 800 with 1 GB. The default `concurrency` is 8 a group.

**What remains.** A reply of over 64 KiB, or one that arrives in pieces among 16 MiB of others, may pass through the spool. It is lost if the disk then fails to read it back.

**Tests.** `AnswerMemoryTest.noAnswerThatCannotBeAskedForAgainIsLostIfTheDiskFillsDuringItsCall`, `AnswerMemoryTest.butNotForAnswersThatCannotBeAskedForAgain` and `MemoryShareTest.answersThatAwaitTheirHandlersTakeTheRoomOfThoseToCome`.
