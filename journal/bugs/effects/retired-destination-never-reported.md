# A receiver never heard that a restored history's effects were closed

Status: fixed.

**Found by.** The lab's `restore` scenario, seed 1. Fixed.

**How it showed.** The audit said that effects in doubt at one receiver were never closed. No call was lost or doubled, but that receiver would have kept their outcomes for ever.

**Cause.** Its ledger showed nine of ten groups settled at the release. The tenth had handed over a second after its fence. A new primary kept a retired destination only while that had open effects or owed a fence, and reports wait for the release.
Sleeping groups and batched control calls were suspected first, and were innocent.

**Fix.** From level 7 the destination's record says that it owes a report, until the receiver has confirmed one that covers everything. The opposite flag, that it has reported, would have woken every destination that an earlier release retired.

**Test.** `RestoreTest.aLaterPrimaryTellsTheReceiverWhatTheOldHistoryClosed`.
