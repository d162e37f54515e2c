# Damaged ends of a stream and of its successor stopped calls

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** Nodes had got past [a damaged last segment](bad-segment-stops-live-calls.md). Then that stream's new end and its successor's only segment were damaged. After a restart every node's archive failed, and calls waited until an operator deleted an object.

**Cause.** Nodes mended the streams in rising order. Abandoning the lower one reads the first segment of the higher, which threw, so the higher was never reached.

**Fix.** They go in falling order.

**Test.** `ArchiveWitnessScriptsTest.restartedNodesGetPastDamagedEndsOfAnAbandonedStreamAndItsSuccessor`.
