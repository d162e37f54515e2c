# A take-over that failed used up the standby

Status: fixed.

**Found by** an outside check by a model, on real nodes.

**How it showed.** A file of a group's checkpoint had decayed, and the bucket was away while the take-over fetched the jar. The second run was refused for the damaged file, with `--incomplete --afresh` too.

**Cause.** The new history's start was flushed into the standby's store before the jars were fetched and the folder had noted its plan. A second run found no group on the archived log.

**Fix.** A store keeps nothing beyond its last flush, so that flush is the one step that spends a standby. It now follows every request to the archive, the node's claim included, and the folder's note of its plan. A second run sees from the groups' members whether it has happened. If so it keeps the store, and otherwise it builds from the standby again.

Building in a copy of the store would need a second disk's worth of room. A mark for each group is not needed, since a flush covers all. A take-over with `--at` still replaces the standby's groups as it goes, but only after a trial has built them all.

**Test.** `FollowerTest.aTakeOverThatFailsLeavesTheStandbyWhole` and `aTakeOverThatFailsAfterItsLastFlushKeepsWhatItHasBuilt`.
