# A shut-out cluster's next primary fenced its successor out

Status: fixed.

**Found by** the simulator's `Disasters`, in seeds 5200000080 and 5200000813 at 66d08ff9.

**How it showed.** A take-over soon followed another, and did not reach the old nodes. The new cluster halted a fenced destination, and said to restore again with `--incomplete`. The alarm was logged, so it outlasted later restores.

**Cause.** [A lift waits for the archive](shut-out-cluster-lifts-its-view.md), but only in the view that logged it. That view's primary saw the seal and stopped. The next one had yet to see it, and showed the lifted view at once.

**Fix.** A view that inherits a lift which no receiver has confirmed waits for the archive too.

**Test.** `RepeatedRestoresTest.aClusterThatCannotArchiveDoesNotLiftItsView`.
