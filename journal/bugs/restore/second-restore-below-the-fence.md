# A second restore could land below the receivers' fence

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by.** A model, reading the code; then shown in the simulator.

**How it showed.** After a restore, a change of members and a second restore of the same copy, the fenced receiver rejected every view.
Commands that emit there got 429 for up to 17 minutes for each change, or 18 hours after a restore of an already restored cluster.

**Cause.** The view after a restore is made from the time, which gives an epoch every 17 minutes. Epochs can rise faster, and no disk
remembers how far.

**Fix.** The receiver does. While it has accepted no view since the restore, its rejection makes the primary reconfigure to the epoch above
the one that it names. A primary that was merely deposed cannot commit that.

**Cost.** One more view change in that case.

**Tried and failed.** Finer time does not fit: views must stay below 2^53, which leaves 21 bits for the epoch.

**Test.** `RestoreScriptsTest.aSecondRestoreOfOneCopyGetsAboveTheFenceThatTheFirstLeft`.
