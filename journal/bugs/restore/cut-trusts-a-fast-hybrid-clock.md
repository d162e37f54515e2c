# A restore to an earlier time trusted a hybrid clock that ran ahead

Status: fixed.

**Found by.** A model, reading the code behind [a related bug](restore-after-a-fast-clock-drops-earlier-commands.md).

**How it showed.** `--at` dropped commands from up to the clock's lead before the time asked for, with no warning.

**Cause.** The hybrid clock stays ahead after a majority's clocks were fast, or one primary's under build e93facdb or earlier. `--at` cuts by that clock.

**Fix.** A cut is refused, before the seal, if it lies between an entry's wall time and its hybrid time and those are over 5 s apart (`ClockLeads`). The message names both ends of that period. The first idea, to test only the first dropped entry, misses the usual case: the fast clock wrote that entry, so its two times agree. A later entry shows that it was misdated, and the period then begins at the last kept entry. A slow clock leaves the same traces, and is refused too.

**Test.** `FolderRestoreTest.aCutIsRefusedWhileTheHybridClockIsAhead`.
