# A take-over shut the old cluster out, and then refused a gap that its drain had added

Status: open.

**Found by.** The simulator's `Disasters`, in two of 114 runs. A model traced it.

**How it showed.** A restore with `--at` began during an outage of the archive, and passed its trial. During the drain the old nodes uploaded a checkpoint across a gap. The restore sealed their history, and then demanded `--incomplete`.

**Cause.** The trial reads the archive before the drain adds to it.

**Fix.** If the restore has a ledger, and a checkpoint has arrived since it was planned, the trial and the drain run again, up to three times in all. One more trial was not enough for seed 213. Draining first would refuse commands during every trial.

**What is left.** A checkpoint that arrives between the last trial and the seal is not tried. The operator must then finish with `--incomplete --afresh`.

**Test.** `RestoreScriptsTest.aGapThatTheDrainAddsIsRefusedBeforeTheSeal`. `aGapThatArrivesJustBeforeTheSealIsRefusedBeforeIt` is expected to fail.
