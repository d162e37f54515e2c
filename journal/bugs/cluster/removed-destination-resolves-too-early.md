# An effect could be given up while its fenced call still ran

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** With `timeout = "60s"` and the destination then removed, `resolve` was accepted after 6 s, and the receiver acted at 25
s.

**Cause.** A new primary went by its own timeout, or by the default. It also counted from the start of its view, though a receiver takes an
old view's calls until the fence or the lease's end.

**Fix.** From feature level 4 the log holds the timeout, which is lowered only once earlier calls have ended. The wait starts when the
receiver can take no more of them.

**Cost.** `resolve` may wait a lease longer after a fail-over.

**Test.** `EffectFateTest.aFencedCallKeepsItsTimeoutWhenTheNextPrimaryHasAnotherOrNone`.
