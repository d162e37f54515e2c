# A burst of commands that each take the next record got 429

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A key held a queue whose records were on disk. Of 300 commands that came at once to an idle cluster, 72 to 179 were told that their
handler names other records at each run. The last release served them all.

**Cause.** [The fix for random names](../applications/fresh-record-name-never-commits.md) counted a fetch as wasted when another command had taken the row first. Its
way out was to guess that a missing row is absent, which never helped a handler whose rows exist.

**Fix.** The guess is gone. After two wasted fetches a run reads its rows in place, and that also ends any fetch of the same row, so the run cannot be overtaken.
A handler [is not charged for that wait](../applications/hung-disk-bars-a-sound-handler.md), which had been the reason for guessing.

**Cost.** Such a run [holds its loop](../storage/contended-reads-freeze-the-loop.md) while it reads.

**Tried and failed.** Counting no fetch as wasted if the run's records had changed was ruled out on paper: a handler with a random name would never commit on a busy key.

**Test.** `RestartedRunsTest.commandsThatTakeTheNextRecordOfAQueueAllCommit` and `aQueryForAnotherStoredRecordAtEachRunEnds`.
