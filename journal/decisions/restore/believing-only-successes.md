# Beside another history, a restore believes only successes

Status: in force.

**Problem.** A restore let an open call go on, and let a refusal or a withdrawal stand, if it could [prove](proving-a-call-safe.md) that every other history had inherited that very ID. The proof needs those histories whole, and only the receivers can confirm that, at the release. Handlers run earlier. So [a handler heard of a withdrawal](../../bugs/restore/refusal-is-heard-before-the-receivers-confirm.md) of a call that a lost history had repeated. The proof had grown three flags, each for one earlier bug.

**Decision.** The ledger asks one question for the whole group: is there another history? There is if one has entries after the restored time, if one began by dropping anything, if one has begun and the archive is incomplete, or if the restored state has a parting. If so, every open call and every unheard refusal takes a success from the ledger, or becomes unknown.

| Option | Result |
|---|---|
| Keep the proof, and postpone refusals' handlers until the release | Tried earlier, in six lines. It changes every ordinary restore to an earlier time. |
| Count every history that has begun | Rejected. `--afresh` begins one too, and a restore to the end of a complete archive must need no operator. |
| **Count one that has entries, or that began by dropping anything** | Chosen. `fateOf` loses its proof and three flags. |
| Also delete the proof from the findings | Rejected. A fenced call that a later history inherited and finished would be listed as open, though its answer is known. The findings send nothing, so they keep it. |

**Attacks.**

- *An idle history that dropped nothing may have acted too.* It sent only the open calls of the same state under the same IDs, which is a fail-over. Its new commands are the receivers' to show, and they stop the release.
- *How is it known that a history dropped something?* From its stored plan, so the answer is the same for every group. The first attempt read the mark in its first metadata that a lost history may still run. But an exact restore inherits that mark until the timers are resumed, and 1 of 200 runs of `Disasters` then held a call that it need not have.
- *A success may be an operator's word.* It was true then, and a success never becomes untrue.

**Cost.** A restore to a time before an earlier restore leaves every call unknown that was open then and never succeeded. So does a restore to the end after one with `--at` was given up.

**Tests.** `RestoredWithdrawalsTest.aHandlerHearsOfNoWithdrawalWhileAReceiverCanStillShowALostRepeat`, `PartingTest.aHistoryThatArchivedNothingCountsOnlyIfItBeganByDroppingSomething`, two in `RepeatedRestoresTest`, and planted mistake `86a`. The rule broke none of the engine's other 134 tests of restores, so none of them had needed the proof.
