# A long scan hid another read that hung

Status: fixed.

**Found by** a model, reading the code. It came with [timing single reads](long-scan-passes-for-a-hung-disk.md).

**How it showed.** In a test, a node counted its disk as making progress for as long as its oldest task went on reading, although a later task had no answer. So it would keep its groups until that scan ended. It was not shown on real processes.

**Cause.** Only the oldest task's progress was looked at.

**Fix.** The node looks at the oldest task and at all that have begun, and takes the one that has waited longest for a read. Those that wait for a thread do not count, or scans on every thread would pass for a hung disk.

**Cost.** Each tick looks at one task for each reader thread.

**Test.** `TimedTasksTest.norDoesAnOlderTaskThatGoesOnReading`, and the next for the other side.
