# A command was called settled while its call still waited

Status: fixed.

**Found by** an outside check by a model.

**How it showed.** `?wait=settled` gave 200 before a queued refund had left, and for a `cancel` whose undos waited for an open step.

**Cause.** The wait went by the command's ID, and the effect was later emitted under another's.

**Fix.** A command that has stored an effect also waits for its key's effects of sequences and sagas, and for their follow-ons. See [the rule](../../decisions/applications/storing-is-emitting.md).

**Test.** `SharedSettlementTest`. Planted mistake 73n.
