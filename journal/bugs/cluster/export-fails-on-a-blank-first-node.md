# An export failed if its first node was in no cluster yet

Status: fixed.

**Found by.** A model that tested from outside.

**How it showed.** The cluster file's first node was running, but had not been added. `semel export` exited with 1, even with `--follow`, though the other nodes served.

**Cause.** The export took the number of groups from the first status that it got.

**Fix.** It passes such a node over like one that is down. If no node is in a cluster, it says so after 30 s.

**Test.** `ExportTest.aFirstNodeThatIsInNoClusterYetIsPassedOver`.
