# A refusal freed a key that was claimed in the old form

Status: fixed.

**Found by** the simulator's seed 6036309 at 79ad4966. It has not been shown on real processes.

**How it showed.** A call claimed its chosen key in the form of feature level 7, and was declined once the level had risen. A different call with that key was then sent, and could get the stored decline.

**Cause.** The report of a refusal removes the key's holder and notes the refusal. A key of the old form keeps the note that its fate is untold instead, so it was left with no holder, and counted as free.

**Fix.** Such a key ignores the report and keeps its holder, as at level 7.

**Test.** `SharedKeyAgeTest.aRefusalDoesNotFreeAKeyThatWasClaimedInTheOldForm`, and the seed in `SimulationTest.seedsThatOnceFailedAreClean`.
