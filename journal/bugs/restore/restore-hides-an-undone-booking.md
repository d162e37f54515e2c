# A restore hid the call that had undone a booking

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** An order was cancelled while its booking was in flight, so the outcome handler undid the booking. After a restore to before the cancellation, the order read as booked, and the findings were empty.

**Cause.** The ledger kept a kept command's follow-ons only to answer them. One that the handler no longer emitted was shown nowhere.

**Fix.** All are listed, as `follow-on`.

**Test.** `NewHistoryTest.atAnEarlierTimeAChainTakesItsOutcomesFromTheLedger`, which had asserted empty findings.
