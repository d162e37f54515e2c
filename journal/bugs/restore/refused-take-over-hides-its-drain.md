# A refused take-over did not say that the old cluster was refusing commands

Status: fixed.

**Found by.** A model, reading the code.

**How it showed.** A take-over that was refused or interrupted after its drain left the old cluster answering 503 for 30 s. Nothing told the operator why, or that it would end.

**Cause.** A drain lapses by itself, and the command never mentioned it.

**Fix.** The command says both as soon as an old node has begun to drain, which covers every way in which it can end.

**Test.** `BackupTest.aTakeOverShutsOutNodesThatCannotSeeItsSeal`.
