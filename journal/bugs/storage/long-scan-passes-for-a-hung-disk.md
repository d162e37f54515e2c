# A long scan passed for a hung disk

Status: fixed.

**Found by** a model, testing from outside. It came with [the rule for hung reads](hung-reads-keep-the-primary.md).

**How it showed.** A new primary had inherited 900,000 effects. `semel effects list --stuck` made it hand over after 5 s, because "a read of this node's disk
hangs". The request followed the group and deposed the next primary too, and the list never came.

**Cause.** The rule timed the oldest task of the readers, however many reads in it had succeeded. That list scans the whole backlog in one task.

**Fix.** Each read that a task finishes starts its time again. Reads of other tasks do not, so they hide no read that hangs.

**Cost.** One look at the clock for each read that goes to a reader.

**Test.** `TimedTasksTest`.
