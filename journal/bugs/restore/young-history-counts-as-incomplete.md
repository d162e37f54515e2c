# A young, sound history counted as incomplete

Status: fixed.

**Found by** the simulator's `Disasters`, in seed 1000188. It has not been shown on real processes.

**How it showed.** A restore said that the archive "was imported or detached, or effects did not wait for it". None of that had happened. Nothing acted twice, but calls became unknown for no reason.

**Cause.** The history's age had nothing to do with it. A new primary cannot know how far the last one archived, so it marks the archive as incomplete until that has all earlier entries. It counted its own view's first entry among them. In the seed, a checkpoint brought the archive to the entry just before that one, and the take-over came before the next segment.

**Fix.** The bound is the entry before the view's first.

**What a new primary still doubts.** If it no longer has the entries that follow the archive's end, the archive counts as incomplete until a checkpoint has arrived. That is meant. In one run the last primary never uploaded them. In the other it did, made their calls, and the storage lost them. The log and the archive are the same in both. A model that had not written this agreed, and the restore names that cause too.

**Test.** `RestoreWitnessesTest.aNewPrimaryMissesOnlyEntriesThatAnEarlierOneCouldHaveActedOn`, and the seed in `RestoreScriptsTest`.
