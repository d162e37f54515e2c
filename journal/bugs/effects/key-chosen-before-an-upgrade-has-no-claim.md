# A key that was chosen before an upgrade has no claim

Status: open.

**Found by** a model that did not write the code, testing real processes from outside. After an upgrade from 2521bc68, a refund under a charge's key read as succeeded.

**Cause.** That build wrote no claims, and kept nothing of closed effects.

**Fix.** The entry that leaves level 3 or 4 notes it. For twice `key-lifetime`, a first attempt with an unshared chosen key is then unknown if its reply has `idempotent-replayed: true`. Other rules for replays do not count, since those of Adyen and PayPal match every success.

**What is left.** A provider that replays with no such header and compares no bodies, as in the run that found this, and a cluster that another build has already taken past level 4. There a replay looks just like a first answer, so only holding every chosen key for its lifetime would help.

**Why no fix exists.** In one run the old build charges under `order-1`, and in another under `order-2`. Both effects close, and leave the same data. After the upgrade a refund uses `order-1`. It must be sent in the second run, so it is sent in the first, and both get an unmarked 200 whose body Semel cannot judge.

**Claims made by the upgrade would not close it.** A call that is still open claims its key at its next attempt. One that has closed has left no key to claim, and that is the case above.

**Test.** `SharedKeyUpgradeTest.aReplayIsNoVerdictWhileItsKeyMayDateFromBeforeClaims`. Expected to fail: `norIsOneThatTheProviderDoesNotMark`.
