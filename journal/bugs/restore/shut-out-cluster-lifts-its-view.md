# A shut-out cluster fenced its successor out

Status: fixed.

**Found by.** The simulator.

**How it showed.** A restored cluster survived a second take-over before a receiver had answered its first fence. It then met its successor's fence, and lifted its own view above that. The successor halted the destination, and its orders never settled.

**Cause.** A restored destination lifts its view above any fence that it finds, since a lost history may have raised that. The lift only had to commit, which a shut-out cluster still can.

**Fix.** A lift waits for the archive, as an effect does. A sealed history's never gets there.

**Test.** `RepeatedRestoresTest.aClusterThatCannotArchiveDoesNotLiftItsView`.
