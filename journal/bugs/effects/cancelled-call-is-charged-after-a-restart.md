# A cancelled call was charged after a full restart

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** All nodes restarted. A keyed charge was refused twice, waited for `release`, and was cancelled or passed its deadline. The release sent it again, and the provider accepted it.

**Cause.** [The fix of a false withdrawal](declined-call-is-withdrawn-after-a-restart.md) treated such a call like one in doubt, which is retried whatever its terms say. It took the charge for an acceptable cost. But no attempt of this history had acted, so a new one could be the first to.

**Fix.** Cancellations and deadlines stop such a call again. It becomes unknown, as a cancelled repeat does, and keeps its chosen key. One that has waited on disk is recognised by its mark.

**Limit of the log.** The mark does not say why it stayed. So a primary that takes over before the call is unknown must assume that it may have acted, as for any marked call, and retries it. From level 12 the mark does say so: see [held refusals](../../decisions/effects/held-refusals.md).

**Test.** `HeldRefusalsTest.aCallThatIsCancelledAfterItsFirstRefusalIsNotSentByTheNextPrimary`.
