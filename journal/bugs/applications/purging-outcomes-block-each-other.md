# Outcome handlers that purged blocked each other

Status: fixed.

**Found by.** A model, testing real processes from outside.

**How it showed.** 10,200 calls of one group waited, and each one's outcome handler purged its key. 10,000 did. The other 200 stayed pending for good, and every later purge got 429.

**Cause.** A purge kept its row until all of the group's earlier calls with handlers had closed, and no purge was taken while 10,000 had rows. Each purge also scanned all stored effects by itself, in one of the 128 places that ordinary cancellations need.

**Fix.** [Calls and messages are marked as orphans](../../decisions/applications/marking-orphans.md) in their own rows, and the purge's row then goes. All waiting purges share each pass.

**Test.** `OrphansTest.moreOutcomeHandlersPurgeThanAGroupCanTrackAtOnce` and `manyPurgesShareTheirPassesOverABacklog`.
