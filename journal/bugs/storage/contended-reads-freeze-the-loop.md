# Commands that shared a queue on a slow disk held up other keys

Status: fixed.

**Found by** a model, testing [the fix for a burst on one queue](../effects/queue-on-disk-refuses-a-burst.md) from outside.

**How it showed.** Each read took 10 ms, and eight workers each took 200 jobs of one queue. A command for another key waited 14 s.

**Cause.** After two wasted fetches a run read all its rows in place, however long that took. Resumed runs also used up the time of the queued requests.

**Fix.** Reads in place keep to the loop's 20 ms a tick. Only a run with twelve wasted fetches may go over that, since one that draws many names has no other way to end.
Queued requests have a slice of their own.

**Cost.** On a slow disk, a handler with many random names runs fourteen times. A command that is overtaken twelve times still holds its loop for its reads.

**Test.** `RestartedRunsTest.suchCommandsOnASlowDiskHoldTheLoopForOneReadEach` and `manyFreshNamesStillCommitOnASlowDisk`.
