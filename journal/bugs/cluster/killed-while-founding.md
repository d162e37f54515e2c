# Nodes that were killed during `init` never founded the cluster

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** They came back with the first map, no group had a member, and `init` timed out.

**Cause.** The first map names each blank node's disk identity, which lived only in memory until the log was created.

**Fix.** A blank node stores the identity before it offers it. It deletes that file once the log holds an identity, so that a log which is
lost later does not come back under the same one.

**Cost.** One small file. A cluster that an earlier release left in that state holds no data: empty its folders, and run `init`.

**Tried and failed.** Storing the map after the log would not do, by reasoning: a node that dies before the map reaches it still draws a new
identity.

**Test.** `FoundingTest.nodesThatDieBetweenStoringTheFirstMapAndOpeningTheirDisksNeedOnlyStarting`.
