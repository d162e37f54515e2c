# A cluster was called ready although a stop would end its service

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** With the link between the two backups of a group of three broken, `semel status --wait` exited with 0 and every `/readyz` gave 200, while `nodes may-stop` refused. Once the primary's node had stopped, commands got 503. A drained node with a full disk passed in the same way.

**Cause.** Three pieces of code judged whether a node may stop, and only that of `may-stop` looked at links and at drained nodes' disks.

**Fix.** A cluster is ready only if `StopCheck`, which `may-stop` asks, passes each member of each group. A node is not ready if it hears no more than a bare majority of a group and misses a member that others hear. `/readyz` asks the peers that it does hear, and only in that state.

**Rejected.** Failing `/readyz` whenever any member is missed. One dead node would make all its peers unready, and an orchestrator would take them out of service. Groups of one or two members are not judged, since they could never be ready.

**Test.** `ClusterStatusTest`: `wheneverAClusterIsReadyAnyOneNodeMayStop`, over 1,000 random sets of broken links, `aNodeThatHearsOnlyABareMajorityIsNotReadyUnlessTheRestAreDown` and `aDrainedNodeWithAFullDiskIsNotReady`.
