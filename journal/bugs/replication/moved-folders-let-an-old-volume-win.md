# One old disk outweighed two complete copies

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** Two holders of a command were moved to copies and the third was put back. The three originals went on at once, without
the command.

**Cause.** Nobody waited for a copy, and a copy beside a majority of originals never showed its log.

**Fix.** A copy always sends `CopyReport`, and its log can be chosen. If no member vouches, a new primary waits for that report as for any other.

**Cost.** A copy that runs an earlier release sends none, so it is waited for until `restart-wait` ends.

**Test.** `RestartWaitTest.twoCompleteCopiesOutweighOneOldDisk`.
