# A history held a deletion back on a full disk

Status: fixed.

**Found by** an outside check by a model.

**How it showed.** A command that only deleted a small record got 429, where the same jar with no history got 200.

**Cause.** The line counted as bytes that the run adds, and towards its 1 MiB.

**Fix.** It counts towards neither.

**Test.** `BookkeepingTest.aHistorysLineHoldsNoDeletionBackOnAFullDisk` and `aHistorysLineCountsTowardsNoRunsLimit`.
