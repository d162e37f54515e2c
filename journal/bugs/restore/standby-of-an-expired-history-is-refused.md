# The standby of an expired history was refused

Status: fixed.

**Found by** a model that tried [the take-over's proof](../../decisions/restore/a-take-over-proves-what-it-keeps.md), on real nodes. No release has it: c083cef6f takes over.

**How it showed.** A follower was down while its cluster was restored, and the first history then expired. The take-over was refused, and advised `--incomplete --afresh` for a sound archive. A folder whose node had joined without it got the same advice, which would have shut the live cluster out.

**Cause.** [The check of a standby's history](standby-of-a-lost-history-counts-as-complete.md) looked among the plan's ancestors, and those begin with the oldest history that has not expired.

**Fix.** Every question about a followed history now walks forward from it through the stored plans, which never expire. A follower that starts again does so too. The plan's own history also passes, since a follower may begin after the plan was made.

**Test.** In `FollowerTest`: `aStandbyOfAHistoryThatHasExpiredTakesOverFromItsSuccessor`, `aStandbyIsStillLeftBehindOnceItsHistoryHasExpired` and `aFollowerThatBeganAfterItsSitesPlanTakesItsPlaceInIt`.
