# A once name that waited in a sequence could be used again

Status: fixed.

**Found by** outside checks by models, on real nodes.

A withdrawal came twice while its key's sequence was busy. `hasEmitted` knew no queued name, so both got 200 and debited the wallet. One payout was then dropped, and no handler heard of it.

Repeats that were accepted in this way could also stop the sequence for good, since one run dropped them all. About 62 used up a worker's 64 questions, and about 16,000 a jar's limit of bytes.

**Fix.** [A queued name counts as taken](../../decisions/effects/a-name-lasts-while-it-is-needed.md), so a second use gets 409. A queue from an earlier release drops eight spent calls in each run.

**Tests.** `NeededNamesTest.aQueuedNameIsTakenAndItsCallIsSent` and `aQueueFromBeforeMarksDropsAnyNumberOfSpentCalls`, and their twins in `flows.test.ts`.
