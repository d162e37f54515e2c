# A take-over shuts the old cluster out, and then refuses a gap that came after its trial

Status: open.

**Found by.** The simulator's `Disasters`, in two of 114 runs. A model traced it.

**How it showed.** A restore with `--at` began during an outage of the archive, and passed its trial. During the drain the old nodes uploaded a checkpoint across a gap. The restore sealed their history, and then demanded `--incomplete`. In 6 of 800 later runs, the old nodes pruned what the plan needed instead.

**Cause.** The trial reads the archive before the old nodes change it.

**Fix.** As its last step before the seal, a take-over plans again, and reads the entries that have arrived since the trial. If it meets a gap, or its source has expired, or a later history has pruned its start, the trial runs again, up to three times in all. That replaced counting checkpoints, which missed pruning and the time in which nodes are asked again, and repeated trials that needed no repeat. Draining first would refuse commands during every trial.

**What is left.** The moment between that reading and the seal. These runs look alike to the command until it has sealed:

| | Nothing arrives | A gap arrives |
|---|---|---|
| The last reading | Finds no gap | The same |
| Then | | An old node that the command cannot reach stores a checkpoint across a gap |
| The seal | Is stored | Is stored, since a store's conditional write covers only its own object |
| Result | The restore goes on | It is refused, and finishes with `--incomplete --afresh` |

Going on as incomplete without asking would not give the old cluster back, and cannot work if the time lies inside the gap. Ignoring that checkpoint would hide the calls that it has let go.

**Test.** `RestoreScriptsTest.aGapThatTheDrainAddsIsRefusedBeforeTheSeal`, `aGapThatArrivesJustBeforeTheSealIsRefusedBeforeIt`, and `FolderRestoreTest.aTakeOverSealsNothingIfItsCheckpointExpiresDuringTheDrain`. `FolderRestoreTest.aGapThatArrivesWithTheSealIsRefusedBeforeIt` is expected to fail.
