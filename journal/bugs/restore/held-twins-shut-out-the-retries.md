# Held effects shut out the retries that their release waited for

Status: fixed.

**Found by.** The simulator's `Disasters`, in 1 of 300 seeds.

**How it showed.** After a restore from an incomplete archive, retried orders filled a destination's backlog quota. The remaining retries were refused, so the operator could never truthfully release with `--retries-over`.

**Cause.** The quota applied to a destination that could not drain before the retries had run.

**Fix.** A destination has no backlog quota while it is held for that reason. The limits on memory and disk still apply.

**Test.** `RepeatedRestoresTest.heldTwinsDoNotShutOutTheRetriesThatTheReleaseWaitsFor`.
