# The simulated operator did not stop old nodes that kept leaving gaps

Status: fixed.

**Found by** the seeds 6005581, 6007629, 6008045 and 6017717 at 79ad4966.

**How it showed.** A take-over gave up after three trials, and asked for the old nodes to be stopped. The run failed, since it knew no cause for that refusal.

**Cause.** The refusal was [right](../restore/drain-adds-a-gap-after-the-trial.md). The old nodes' uploads were slow and their logs tiny, so they left a new gap during each trial.

**Fix.** `GapWatch` lists the entries that a checkpoint covers and no stream has, before and after each trial. If each look finds a new one, the operator stops the old nodes and restores again. Otherwise the refusal still fails the run.

**Test.** `RestoreScriptsTest.onlyNewGapsExcuseATakeOverThatGivesUpOnItsTrials`, and the seeds in `SimulationTest.seedsThatOnceFailedAreClean`.

**Checked by** a model that had not written it. `restore.md` lists this refusal and this remedy, so the old check was wrong. The excuse rests on the storage's objects, and the second restore is judged in full.
