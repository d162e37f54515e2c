# A once name lapsed although a failed run had met it in a queue

Status: fixed.

**Found by** an outside check by a model, in the change by which [a name lasts while it is needed](../../decisions/effects/a-name-lasts-while-it-is-needed.md).

**How it showed.** A refund waited in a sequence. A timer's command asked `hasEmitted`, was told yes, and hung. The refund was sent, its name lapsed, and the timer's retry refunded again.

**Cause.** A failed run kept only the names that calls had taken. It left a queued one out, since keeping that would have dropped the call at its turn.

**Fix.** It writes the name's kept row with another value, which takes nothing. The call that takes the name then keeps it for good. If a purge erases that call, the name is free.

**Test.** `NeededNamesTest.aQueuedNameThatAFailedRunHasMetIsStillSentAndThenKept`. It replaces one that expected the name to lapse.
