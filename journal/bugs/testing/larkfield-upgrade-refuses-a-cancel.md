# After an upgrade, the plain Larkfield refused to cancel an order in flight

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** An order that the e92b62ad jar had placed got 404 from the new jar until its first outcome. So did its cancel, and the order was then
charged and delivered.

**Cause.** The new jar took an order with no progress for an expired one, and the old jar wrote no progress until the first outcome.

**Fix.** `place` marks the stored order, as the tuned Larkfield does. Only a marked order with no progress has expired. The old jar ignores the mark.

**Cost.** 20 more bytes for each order before compression, and Jackson buffers the order's fields when it binds them. The published figures include neither.

**Test.** `LarkfieldTest.anEarlierReleasesOrderInFlightCanBeCancelledFromItsFirstOutcome`.
