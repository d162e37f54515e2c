# A destination that was newer than the backup halted for good

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** After the restore its receiver showed sequences that the log did not know, and `clear-alarm` did not help.

**Cause.** A restore marked only the copy's destinations. A new one began at sequence 1, under a number that the lost log had used.

**Fix.** In a group that was ever restored, every new destination starts as a restored one, and its sequences jump.

**Cost.** In such a group, commands for a new fenced destination get 429 until its receiver has first answered.

**Test.** `RestoreTest.aDestinationThatIsNewerThanTheCopyGoesOnToo`.
