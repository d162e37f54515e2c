# A young, sound history counts as incomplete

Status: open.

**Found by** the simulator's `Disasters`, in seed 1000188. It has not been shown on real processes.

**How it shows.** A restore that soon follows another says that the archive "was imported or detached, or effects did not wait for it". By the simulated world, none of that happened. Nothing acts twice, but calls become unknown for no reason.

**Cause.** Not found, and no fix has been tried.

**Test.** `RestoreScriptsTest.aYoungSoundHistoryIsComplete` is expected to fail.
