# A returning node was ready while it lacked large entries

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** One node of three missed 60 MB in 120 entries, and returned over a slow link. `/readyz` gave 200 at once. A rolling restart stopped the next node, and commands waited 22 s.

**Cause.** A backup counts as catching up only if it lacks over 200 entries, whatever their size. Readiness asked nothing else.

**Fix.** A backup that knows of a commit which it lacks leaves itself out of its group's healthy members, and is then not ready. The primary sends entries before it commits them, so that happens only once its window is full or a frame is lost. The probe waits up to a second for such a lag to end. A node that was only paused or cut off [learns of its lag later](reconnected-node-is-ready-too-soon.md).

**Not chosen.** Changing the replica's state: a member that is catching up makes its node unfit to lead, and a busy backup would flap. Asking each primary would make every probe wait for peers.

**Tests.** `BadLinkScriptsTest.aBackupThatLacksAFewLargeEntriesDoesNotCallItselfHealthy` and `ClusterStatusTest.aBackupThatLacksCommitsIsNotReady`.
