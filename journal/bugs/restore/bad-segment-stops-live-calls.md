# A damaged last segment stopped the calls of restarted nodes

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** The last segment of one stream was damaged. After a rolling restart every node's archive failed, and calls waited. Status named the object, and deleting it mended all.

**Cause.** A node reads every stream's end when it opens its own. Nodes mended only objects that were missing.

**Fix.** A node that cannot open reads each stream's last segment again. If one fails its checksum, it notes a loss, abandons that stream and deletes the object. The note keeps the archive incomplete until every group has gone further, and calls for new checkpoints.

The checksum needs no key, so an object of another key or a newer release is never deleted. A fault in the node's own reading would have to spare the archive's identity and strike one object twice, and would then cost a gap.

**Not chosen.** Reading past the object would leave a hole that no audit sees. Keeping a copy of it would keep purged data beyond the retention.

**Test.** `ArchiveWitnessScriptsTest.restartedNodesGetPastADamagedLastSegment` and `aLastSegmentThatANewerReleaseMayHaveWrittenIsKept`.
