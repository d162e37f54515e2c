# A stuck effect keeps all the records of its key

Status: fixed.

Fixed by [keeping only what a chain has used](../../decisions/storage/kept-records.md), which deleted the mechanism below. `KeptRecordsTest` has its scenario.

**Found by** a model, reading the code.

**How it showed.** It was reasoned. While one effect with a handler stays open, no record of its key expires, and all are written again about twice an hour. A
busy key grows without bound.

**Cause.** The handler may read any record of its key, and Larkfield's do read later ones: a cancellation that came after the order decides whether a charge is
refunded.

**Why there is no fix.** Take two runs that are the same until the outcome comes, and in only one of which the handler then reads a certain record. No node can
tell them apart beforehand, so dropping that record loses data in one of them. The growth halts no node: extending waits for memory and disk, and commands get
429 when the disk is short. Settling or giving up the effect frees the records.

**Test.** `ExpiryTest.aStuckEffectKeepsOnlyTheRecordsThatItsHandlerWillRead`, which is expected to fail.
