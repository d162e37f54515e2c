# On nearly full disks a restore never ended, and no node could be added

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** With 450 MiB free on each disk, every run of `recover copies` exited with 1 and left the map at its old version. `nodes add`, which is a way to make room, failed too.

**Cause.** A change of the map is a command, and was refused for lack of room as a client's is.

**Fix.** It may use the reserve, as a deletion does. Only an operator or a node can send one.

**Cost.** One map's bytes for each change. With under 32 MiB free it is still refused.

**What is left.** With under 256 MiB free, an older copy takes no snapshot, so [its restore waits for room](full-disks-stall-a-restore-of-mixed-ages.md).

**Test.** `FullDiskScriptsTest.theMapCanChangeWhileClientsAreRefused`.
