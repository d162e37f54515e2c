# Findings listed one action twice if two effects shared its key

Status: fixed.

**Found by** a model, reading the ledger. It has been shown in a test, and not on real processes.

**How it showed.** Two dropped commands made the same call with one chosen key. The provider acted once, and both were listed as `succeeded`, with no sign of the key. That invites a second refund.

**Cause.** Successes were compared by key only across histories.

**Fix.** Chosen keys are always compared. The other effect may be in another group, or closed before the restored time, where a ledger cannot see it. So each line also has its chosen `idempotencyKey`, which names the action.

**Test.** `RestoreFindingsTest.anActionIsListedOnceThoughTwoEffectsWithItsChosenKeyGotItsAnswer`.
