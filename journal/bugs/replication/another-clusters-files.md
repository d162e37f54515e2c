# A node ran on another cluster's log and store

Status: fixed.

**Found by.** A model, reading the code.

**How it showed.** `current/` of another cluster opened without complaint if the node's number matched. Its replicas could then offer that cluster's
commit points as proof of a lost commit, and stop groups.

**Cause.** Only `cluster-map` named the cluster, and a node that lacks that file takes its peers' map.

**Fix.** `current/cluster` names the cluster. A node that finds another name there exits and changes nothing.

**What is left.** Files that an earlier release last ran on have no name, and take that of the map at their first start.

**Cost.** One small file, which earlier releases ignore.

**Test.** `OpenDiskTest.anotherClustersFilesAreRefusedThoughTheyCameWithoutTheirMap`.
