# `recover keep` cannot keep a log on a node that the map lacks

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

Fixed by [deleting `semel recover`](../../decisions/restore/deleting-recover.md). The rest of this page describes that command, and its tests are gone with it.

**Found by** a model, testing from outside.

**How it shows.** Node 4 had just taken node 3's place in a history that a restore gave up, and both came back. `recover keep 3` failed with "HTTP 400: keep names node 4, which is not in the cluster", and the group stayed stopped.

**Cause.** The command chooses the newest log among all nodes that answer. The restored map lacks node 4, so the others refuse both the decision and its calls.

**Done.** The command exits with 2, gives that reason, and says that stopping the node lets it go on. Other groups are still kept.

**Not tried.** Adding the node to the map first, which needs the map's own group, and that may be the stopped one. Passing over the node unasked was rejected, since it may alone hold confirmed commands.

**Test.** `GroupRecoveryTest.aLongestLogOutsideTheMapIsNotGivenUpUnasked`, and `aLongestLogOutsideTheMapCanBeKept`, which is expected to fail.
