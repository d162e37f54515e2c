# Larkfield could cancel an order without a refund

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** In a test that removes a settled order's progress, the order read as `placed`, and a cancel succeeded and refunded nothing. It was
not shown on real processes.

**Cause.** Both Larkfields took a missing progress record for an order that had just been placed. But records did not always expire in the order of their
writes: one that was written while expiry was held back went into a wider bucket, and could outlast a later one.

**Fix.** `place` writes the progress too, and an order with none counts as expired. The tuned Larkfield marks such orders with a spare bit, so those of
an earlier release are read as before.

**Cost.** One more write of two bytes for each order, which the published figures do not include. The plain Larkfield [lacked such a mark](larkfield-upgrade-refuses-a-cancel.md) at first.

**Test.** `LarkfieldTest.anOrderWhoseProgressExpiresFirstIsNotCancelledWithoutARefund` in `examples/larkfield-plain`, for both.
