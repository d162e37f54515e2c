# A history that the archive had lost whole was taken to have done nothing

Status: fixed.

**Found by.** The simulator's `Disasters`, in 3 of its first 40 seeds.

**How it showed.** A restored cluster served and was lost, and the archive's storage was put back to before its first upload. The next restore's receivers all confirmed, and a retry was charged again. In another seed, an effect that the lost history had made under its own ID was sent, even after `--incomplete`.

**Cause.** Receivers were asked only about destination numbers that some archived entry named. And a history with no stream did not count among those that must have inherited an effect.

**Fix.** A restore now gives out the new history's destination numbers itself, so its first metadata, which is archived before any node starts, names them. Later restores ask about all of them. If the archive is incomplete, every history that was begun beside the restored one must have inherited an open effect.

**Test.** `RestoreWitnessesTest.theReceiverIsAskedAboutADiscardedHistoryToo` and `aHistoryThatAnIncompleteArchiveHasLostMayHaveFiredATimerAgain`.
