# An order that the last release took in an outage may read as placed again

Status: fixed.

Fixed.

**Found by** a model, reading the code. It was not shown on real processes.

**How it would show.** e92b62ad takes an order while expiry is delayed by about its retention or more, and the order settles after the delay. Its progress expires first, so it reads as placed, and a cancel refunds nothing.
A delay lasts about an hour at most, and the default retention is 30 days.

**Cause.** That release put records into wider buckets during a delay, and into narrow ones straight after it. Its orders do not say whether they have had a progress record.

**Why it stayed.** The buckets are already on disk when the upgrade begins, and a record does not say when it was written. An old order with no progress is the same, byte for byte, as one that is still in flight.
[Treating both as expired](../testing/larkfield-upgrade-refuses-a-cancel.md) refused the cancels of those in flight. Orders that this release takes are marked, and its [records expire in order](../testing/old-order-outlives-its-progress.md).

**Fix.** Larkfield no longer guesses. An unmarked order with no progress reads as `unknown`, and its cancel fails with an error that is not remembered. One in flight has progress from its first outcome, so the cancel's retry works.

**Test.** `LarkfieldTest.anEarlierReleasesOrderWhoseProgressHasExpiredDoesNotReadAsPlaced` and `anEarlierReleasesOrderInFlightCanBeCancelledFromItsFirstOutcome`.
