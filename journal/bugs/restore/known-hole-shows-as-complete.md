# An archive with a known hole showed as complete

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** A quiet cluster's archive lost an older segment, and a node logged that. Until the next checkpoint, `semel backup status` exited with 0, while a restore to the end was refused.

**Cause.** The node's note stands only until the archive reaches the noted ops, which the streams' marks already did.

**Fix.** While a group's latest checkpoint is older than a noted loss, `semel backup status` reads its entries, and reports a hole as a fault. Letting the note stand until that checkpoint would have cost a restore its exactness after losses that it never meets.

**Test.** `FolderRestoreTest.aNotedHoleIsAFaultUntilACheckpointHasPassedIt`.
