# One fast clock pruned the archive's whole past

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** The primary of group 0 ran for seconds with a clock nine days fast. A time 48 s ago could then not be restored, with a retention of 4 minutes.

**Cause.** Pruning went by that node's clock. Checkpoints were dated by their uploader's, so one slow clock had the same effect later.

**Fix.** Pruning goes by a time that most of group 0's clocks have reached, and waits while there is none. A checkpoint's date is the later of its members' time and that of its own last entry. The second keeps it right when its upload has been put off for long.

**Test.** `ArchiveUpkeepScriptsTest.oneWrongClockShortensNoRetention`, which failed for a fast and for a slow clock.
