# A shared key was retried past its lifetime

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. With a key of 30 s, a second effect came at 15 s during an outage, and the refund was paid again at 33 s.

**Cause.** Each effect aged the key from its own mark.

**Fix.** [The key's row](../../decisions/effects/doubt-belongs-to-the-action.md) has its first time. An effect that outlasts it is unknown, and so is one that uses the key again while its claim lasts.

**Test.** `SharedKeyAgeTest.itsAgeCountsFromTheFirstEffectUntilAnOperatorRepeatsIt`.
