# An abandoned restore fenced out the next one

Status: fixed.

**Found by.** The simulator's `Disasters`, in one of 114 runs. A model traced it.

**How it showed.** A restored cluster changed its primary, and was restored again before it had archived a checkpoint. The next cluster halted its fenced destinations with "the receiver knows a later view", and `release` demanded `--incomplete` of a sound archive.

**Cause.** A restored group fences its receivers before anything is archived. The first epoch came from the archived views alone, so both histories had the same.

**Fix.** The first epoch also rises with the number of histories in the line.

**Test.** `RestoreScriptsTest.aHistoryHasHigherViewsThanOneThatFencedReceiversAndArchivedNothing`.
