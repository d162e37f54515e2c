# A call that ended inside a gap was in no finding

Status: fixed.

**Found by** a model, reading the ledger. It has been shown in a test, and not on real processes.

**How it showed.** A call was open at the restored time, and a purge withdrew it inside a gap of the archive. The findings were empty, though every other dropped withdrawal is listed.

**Cause.** A gap listed only the IDs that were issued inside it.

**Fix.** A restored call that the checkpoint after a gap no longer has is listed as `in-a-gap` too, with its row.

**Test.** `RestoredWithdrawalsTest.aCallThatWasWithdrawnInsideAGapIsListed`.
