# Control calls ignored Retry-After

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** A receiver in maintenance asked for 20 s, and got a steady stream of fences.

**Cause.** Only effect calls read that header.

**Fix.** After such a reply, a primary makes no control call of that kind to that destination for as long as it asks.

**Cost.** After such a reply to a `fence`, effects wait too, once the lease has ended. A new primary still fences at once, since its view waits for that.

**Test.** `EffectFateTest.controlCallsWaitAsLongAsTheReceiverAsked`.
