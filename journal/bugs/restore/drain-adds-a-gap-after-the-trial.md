# A take-over shuts the old cluster out, and then refuses a gap that came after its trial

Status: open.

**Found by.** The simulator's `Disasters`, in two of 114 runs. A model traced it.

**How it showed.** A restore with `--at` began during an outage of the archive, and passed its trial. During the drain the old nodes uploaded a checkpoint across a gap. The restore sealed their history, and then demanded `--incomplete`. In 6 of 800 later runs, the old nodes pruned what the plan needed instead.

**Cause.** The trial reads the archive before the old nodes change it.

**Fix.** As its last step before the seal, a take-over plans again, and reads the entries that have arrived since the trial. If it meets a gap, or its source has expired, or a later history has pruned more of its start, the trial runs again. After the third such trial the command refuses, and seals nothing. That replaced counting checkpoints, which missed pruning and the time in which nodes are asked again, and repeated trials that needed no repeat. Draining first would refuse commands during every trial.

**Two mistakes in that fix.** A model that read it found that the command sealed after the third trial, although it had just seen a new gap. The same model, testing from outside, found that any earlier pruning counted as new. A sound take-over to a time before the last restore then had three trials, and the old cluster refused commands during two. Refusing without mending that would have refused it for good.

**What is left.** The moment between that reading and the seal. The seal both stops the old nodes' uploads and is final, so the command cannot tell these runs apart in time:

| | Nothing arrives | A gap arrives |
|---|---|---|
| The last reading | Finds no gap | The same |
| Then | | An old node that the command cannot reach stores a checkpoint across a gap |
| The seal | Is stored | Is stored, since a store's conditional write covers only its own object |
| Result | The restore goes on | It is refused, and finishes with `--incomplete --afresh` |

Going on as incomplete without asking would not give the old cluster back, and cannot work if the time lies inside the gap. Ignoring that checkpoint would hide the calls that it has let go.

**A proposed fix, not built.** The same reader would separate the seal's two jobs, in the order that `StreamWriter` and `ArchivedHistory.seal` already use:

1. The command stores a *sealing* marker, which it can remove and which expires. Then it plans again.
2. A node looks for the marker after it has stored a checkpoint across a gap, and before it counts that as archived. It also looks after it has published a pruning's manifest, and before it deletes. It waits while the marker stands.

Either the command sees the gap, removes the marker and refuses with no harm done, or that checkpoint has let no call go, and the plan may ignore it. Nodes of earlier releases would keep today's window. It needs a new object in the archive.

**Test.** `RestoreScriptsTest.aGapThatTheDrainAddsIsRefusedBeforeTheSeal`, `aGapThatArrivesJustBeforeTheSealIsRefusedBeforeIt`, and in `FolderRestoreTest` `aTakeOverSealsNothingIfItsCheckpointExpiresDuringTheDrain`, `aTakeOverSealsNothingIfEveryTrialIsFollowedByAGap` and `aLaterHistorysPruningRepeatsATrialOnlyIfItIsNew`. `FolderRestoreTest.aGapThatArrivesWithTheSealIsRefusedBeforeIt` is expected to fail.
