# A keyed effect in doubt lost its key behind the backlog

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** After a planned stop it got no repeat in its key's lifetime, since 40 minutes of backlog came first.

**Cause.** Inherited rows were read in order, and a marked one joined the end of the backlog.

**Fix.** The [survey](unknown-effect-hides-behind-backlog.md) finds it, and it takes its turn among the retries.

**Cost.** None beyond the survey.

**Test.** `BehindABacklogTest.aKeyedEffectInDoubtIsRepeatedBeforeItsKeyRunsOut`.
