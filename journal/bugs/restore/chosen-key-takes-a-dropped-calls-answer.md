# A chosen key took a dropped call's answer

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** `--at` dropped an order that had been charged 450 cents under a chosen key. It was placed anew for 9,000 cents, with the same key. The provider replayed its first answer, and the new charge read as succeeded.

**Cause.** The ledger carried dropped commands' idempotency records over, but not their claims on chosen keys.

**Fix.** `CarriedRows` carries both. A claim lasts for as long from the restore as it had left when it was made.

**Test.** `RestoredKeysTest.aDroppedCallKeepsItsChosenKey`.
