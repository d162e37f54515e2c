# The manual's refunds missed the events that undo them

Status: fixed.

**Found by** an outside check by a model, with a mock on real nodes.

**How it showed.** With the recipe for Adyen, `REFUNDED_REVERSED` was ignored, and the order stayed `refunded`. A Stripe refund that had `succeeded` later failed, and the manual named no event for that.

**Cause.** The recipes were written from the events of the usual case.

**Fix.** Both recipes route those events, and the manual lists what can undo each provider's successes. A Stripe refund's `succeeded` stays `done`: one that holds and one that a bank returns have the same reply, and no event ever says that it can no longer fail.

**Test.** `WebhookSettingsTest.theManualsRefundsRouteEachEventThatCanUndoOne`.
