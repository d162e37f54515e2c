# A command with a random record name never committed

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** In a group too large for its key maps, a command that put `entry/` and a UUID was started again for ever.

**Cause.** Only the disk can say that such a row is absent. The run was abandoned for the fetch, and the next one drew another name. Nothing counted
the runs.

**Fix.** After two fetches that the next run did not use, the run [reads the missing rows in place](../effects/queue-on-disk-refuses-a-burst.md), and commits. After sixteen wasted fetches a
request gets 429, and an outcome is postponed.

**Cost.** Such a handler runs four times, and holds its loop for up to 256 reads. One that draws more names than that cannot commit in such a group.

**Test.** `RestartedRunsTest`.
