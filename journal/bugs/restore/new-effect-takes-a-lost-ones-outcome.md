# A new effect took a lost one's outcome after every disk was put back

Status: fixed.

**Found by** a model that read the code, and then shown in the engine's tests.

1. A fenced receiver takes Bob's effect. Every disk is then put back to before it.
2. Alice's effect gets the same sequence, and so Bob's ID.
3. The primary changes. The new one asks the receiver about its open effects by their IDs, and Alice's handler hears Bob's success. Her call is never made.

**Cause.** The only sign of the loss was a receiver's highest sequence above the group's. That was compared with the sequences issued *so far*, so each new effect wore the sign away. It was gone if the receiver was down until the group had caught up, or if an operator cleared the alarm after that.

**Fix.** The entry that follows a restart of every member notes each fenced destination's last sequence, and a destination that is declared later starts from 0. The receiver is compared with that number until it has once passed. No effect is sent before that has committed, so no later view mistakes its own group's calls for lost ones. The alarm therefore stays until the restore that it asks for, as the manual said already.

| Option | Verdict |
|---|---|
| Jump the sequences at each full restart | No two effects would share an ID, but the jump would hide the loss, and the lost commands' other calls would go unheld. |
| Ask the receiver with each effect's body | It changes the protocol, and two effects may have equal bodies. |
| **Compare with the number at the restart** | Chosen. It needs feature level 13, and one commit before a destination's first call after such a restart. |

**Test.** `UncertainEffectsTest.norWhenItsGroupHasCaughtUpWithTheLostSequences`, whose three cases all failed before the fix. Planted mistake 26l.
