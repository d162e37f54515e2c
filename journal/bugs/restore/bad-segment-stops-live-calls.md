# A damaged last segment stops the calls of restarted nodes

Status: open.

**Found by** a model that tested from outside.

**How it showed.** The last segment of one stream was damaged. After a rolling restart every node's archive failed, and calls waited. Status named the object, and deleting it mended all.

**Cause.** A node reads every stream's end when it opens its own. Nodes mend only objects that are missing.

**Why it is open.** Reading past it, as a restore may, would leave a hole that no audit sees. A node could note the loss, abandon that stream and delete the object, but must then be sure that the fault is not in its own reading. Neither has been tried.

**Test.** `ArchiveWitnessScriptsTest.restartedNodesGetPastADamagedLastSegment` is expected to fail.
