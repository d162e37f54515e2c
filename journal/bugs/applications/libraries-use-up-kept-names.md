# The libraries' records used up a chain's kept names

Status: fixed.

**Found by** an outside check by a model.

**How it showed.** After a stage of 20 items, a record was gone at the wait's timeout on a node, and there in the test kit.

**Cause.** The names of the join's and the saga's records filled the 1 KiB, so the timer pinned only the last run's records.

**Fix.** Those names give way when the list is full. Until then they stay, since a worker is shown them unasked.

**Test.** `BookkeepingTest.aTimerKeepsItsChainsRecordHoweverManyTheLibrariesHaveUsed`. Planted mistake 73o.
