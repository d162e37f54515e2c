# An outage that was reported in 200s made a whole backlog unknown

Status: fixed.

**Found by** a model that tested 1898af7c from outside. No release had it.

A service reported its failures in a 200, for which the user had an `unknown` rule. An outage of 6 s left 601 effects unknown, where it had left 21.

**Cause.** [The fix for pending debits](pending-debits-open-the-breaker.md) kept the breaker shut for every unknown 2xx that the service had written.

**Fix.** It stays shut only if a preset's own rule knows the reply.

**Test.** `AmbiguousServiceTest.soDoesARunOfFailuresThatItReportsInA200`.
