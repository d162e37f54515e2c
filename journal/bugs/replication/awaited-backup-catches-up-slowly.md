# A backup that its group waited for caught up at 16 KiB a round trip

Status: fixed.

**Found by.** A model, reading the code.

**How it showed.** In a script, a member that the majority needed took about 250 round trips to get 4 MB of log. Its group committed nothing
meanwhile.

**Cause.** A lagging backup gains only 16 KiB in each flush, to keep a loop's turns short. That held even when nothing could commit without it.

**Fix.** While the members that hold all committed entries are no majority, a lagging backup gains a whole message, 256 KiB, in each flush.

**Cost.** Longer turns on the primary's loop, while its group is down anyway.

**Test.** `SlowAnswersTest.aBackupThatTheGroupWaitsForCatchesUpInFewRoundTrips`.
