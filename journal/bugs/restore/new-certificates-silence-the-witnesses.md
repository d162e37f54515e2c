# New certificates silenced the old nodes

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** The operator made a new authority for the restored cluster. All old nodes ran and knew of a detachment, yet the archive counted as complete, and a retry acted again.

**Cause.** `SurvivingNodes` took every failure for a dead node, a failed handshake and a 401 too.

**Fix.** A take-over is refused, before it seals anything, if an old node's address refuses the token, or gives no status but replies to the start of a TLS handshake. `--incomplete` needs no witness, and nor does a drill. An open connection alone is not enough, since a proxy in front of a dead node would then stop an ordinary restore.

**Test.** `RestoreCommandTest.aTakeOverIsRefusedWhileAnOldNodeRunsThatCannotBeAsked`.
