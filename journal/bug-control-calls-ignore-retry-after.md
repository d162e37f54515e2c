# Control calls ignored Retry-After

**Found by.** A model, testing from outside.

**How it showed.** A receiver in maintenance asked for 20 s, and got a steady stream of fences.

**Cause.** Only effect calls read that header.

**Fix.** After such a reply, a primary makes no `fence`, `taken` or `closed` call to that destination for as long as it asks.

**Cost.** Effects wait too, once the lease has ended. A new primary still fences at once, since its view waits for that.

**Test.** `EffectFateTest.controlCallsWaitAsLongAsTheReceiverAsked`.
