# A stray segment hid the archive's end

Status: fixed.

**Found by** a model that tried [the rule on listings](../../decisions/restore/listings-prove-nothing.md), on three real nodes and a mock bucket whose listings lagged.

**How it showed.** The bucket was put back to segment 7 of a stream. Its node stored segment 24, and crashed before it could take that back. No listing had 24, so after the restart the node went on at 8, and `semel backup status` said `complete`. The cluster was lost when the stream had reached 23. The restore took 24 for the end, counted as complete, and lacked six orders that had been archived. Their retries sent six at-most-once calls again.

**Cause.** A stream's end was the marks of its last segment, which holds only if segments are stored in order. The stray is also the end as soon as a listing shows it. A writer that met it went on from its marks, so quiet groups' ends would have stayed behind until their next upload.

**Fix.** A restore and a writer that opens a stream join the last segment's marks with those of the one before, which is the writer's true end while it fills the hole. In a sound stream that changes nothing. It costs a few requests a stream at an opening, and none for an upload or a fail-over's reading.

| Rejected | Why |
|---|---|
| A new stream at each boot | Every reading pays for every stream of the history. |
| Ask for the last segment before each write | Under load the storage still goes back between the two. |
| Ask for the next segment after each write | It adds a request to every call's wait, and a stray that is listed early is not the next. |
| Chain the segments by hashes | A new stored form, which level 11 could not read. |

**A second fault.** Marks fall at a stray, so a binary search could pass over the segments before it. A restore was then refused for a missing entry until the group's next checkpoint, and pruning, which searches the same way, deleted those segments. A search that has met a stray ends just after it. So it now reads the segment before that too, and searches on if that one is wanted, which costs one request a stream.

**Test.** `LaggingListingTest.aStraySegmentBeyondAHoleHidesNothingThatWasStoredAfterIt`, and `OverlappingPruningTest.aStraySegmentHidesNoEarlierOneFromAReaderOrAPruning`. The simulator puts storage back and lags listings, but its seeds had not met this.
