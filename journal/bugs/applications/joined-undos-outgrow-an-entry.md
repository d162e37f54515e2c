# A join's undos can outgrow its one run

Status: open.

**Found by** a model, which tried each documented limit at its maximum after [smaller undos had been made to fit](saga-join-with-large-undos-never-ends.md).

**How it shows.** Joined steps succeed, and the bodies of their undos come to over about 3 MiB in all, such as 32 of 100 KiB. The last outcome stays pending, with an error that names the limit. Nothing is lost, and code with smaller undos ends it.

**Cause.** One run stores all the undos, in Base64, and may decide 4 MiB. At 256 KiB each they take 11 MiB, and an entry holds 8.

**Not built.** Two ways were designed, and neither was run.

- Later runs could store the rest. That needs a timer or a message, which begins another chain, and it delays the join's handler past a cancellation.
- The engine could log new undos in earlier entries, since nothing reads them until the saga's record counts them. But it cannot tell what an interrupted try has left from an undo that still counts, and a worker's `commit` and new undo reach it as one write. A worker's answer would also need 16 MiB.

**Test.** `BookkeepingTest.theLargestJoinOfStepsWithTheLargestUndosIsUndone` is expected to fail.
