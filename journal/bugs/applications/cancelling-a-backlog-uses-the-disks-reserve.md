# Cancelling a purged key's calls uses the disk's reserve

Status: open.

**Found by.** A model that tested from outside.

**How it showed.** A backlog of calls had filled a disk up to its reserve. Purging their keys took the free space to 31 MiB, and it then recovered.

**Cause.** A purge wrote each call's whole row again to cancel it, and again to mark it as an orphan. [The mark now waits](purge-of-stuck-messages-fills-the-disk-and-halts.md) for room. The cancellation is still paced as outcomes are. The run has not been repeated since.

**Why it does not wait too.** A call is withdrawn only once its row says that it is cancelled, and the purge already keeps it from being sent. So the backlog would never free the disk. A fix must cancel a call without copying its body. Three ways were traced in the code, and none was built. A step of the log that only sets the mark is a new format, which restores and the feed must read too. A copy with no body could be sent by a later primary, which cannot prove that a fenced call never left. Withdrawing with no mark changes the rule that keeps withdrawals true.

**Test.** `OrphansTest.aPurgeDoesNotCopyACallIntoTheDisksReserveToCancelIt`, which is expected to fail. `aPurgeStillWithdrawsTheBacklogThatFillsTheDisk` must go on passing.
