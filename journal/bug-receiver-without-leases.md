# A receiver without leases takes an old view's effects

**Found by.** A model, testing from outside.

**How it showed.** Open. While a new primary cannot reach a receiver that was written for 1.0.0, that receiver still takes the old
primary's calls. Each effect still acts once.

**Cause.** Such a receiver learns of a view only from a call.

**Fix.** None is possible in Semel. To the new primary, a receiver that is down and one that only the old primary reaches look the
same. Waiting for the fence would stop all of a group's commands, and its other destinations, for as long as one service is down.
The cure is a receiver with leases, and `semel status` names those that lack them.

**Test.** `AmbiguousServiceTest.aReceiverWithoutLeasesIsFencedBeforeANewViewShows` is expected to fail.
