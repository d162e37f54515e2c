# Paging through many names never ended

Status: fixed.

**Found by.** A model, testing real processes from outside.

**How it showed.** A handler that counted 60,000 names, 1,000 at a time, got 429 at every attempt on an idle cluster.

**Cause.** Each new page restarts the run. Beyond 2 MiB, the ranges that it had read were dropped while it waited for the next, and reading them again counted against the handler.

**Fix.** A waiting run keeps its ranges, up to half of the node's memory budget for a group. It also keeps its records while it waits for a range, as it does while it waits for a record. Since each page costs a new run, a run that lists over 100,000 names gets 413.

**Test.** `PagingThroughNamesTest`.
