# Cancelling a purged key's calls uses the disk's reserve

Status: open.

**Found by.** A model that tested from outside.

**How it showed.** A backlog of calls had filled a disk up to its reserve. Purging their keys took the free space to 31 MiB, and it then recovered.

**Cause.** A purge wrote each call's whole row again to cancel it, and again to mark it as an orphan. [The mark now waits](purge-of-stuck-messages-fills-the-disk-and-halts.md) for room. The cancellation is still paced as outcomes are.

**Why it does not wait too.** A call is withdrawn only once its row says that it is cancelled, and the purge already keeps it from being sent. So the backlog would never free the disk. A fix must cancel a call without copying its body. Three ways were traced in the code, and none was built. A step of the log that only sets the mark is a new format, which restores and the feed must read too. A copy with no body could be sent by a later primary, which cannot prove that a fenced call never left. Withdrawing with no mark changes the rule that keeps withdrawals true.

**Tried and failed.** A checkpoint stores a few megabytes of the log at a time, and is spared a copy only if the call closes within that part. A pass reads 128 calls at once, so large ones close too late. A prototype read 4 at once while commands had no room. These are one run each, with one node, a disk of 1,900 MiB and about 3,700 calls of 240 KB.

| Calls read at once | Least free space | Largest store seen | Commands got 429 for |
|---|---|---|---|
| 128 | 139 MiB | 1,295 MiB | 40 to 50 s |
| 4 | 242 MiB | 1,017 MiB | 20 to 30 s |

Both recovered unaided. Over half of the reserve still went, so it was not landed. The log's copies take about 200 MiB, and a compaction runs beside them.

**Test.** `OrphansTest.aPurgeDoesNotCopyACallIntoTheDisksReserveToCancelIt`, which is expected to fail. `aPurgeStillWithdrawsTheBacklogThatFillsTheDisk` must go on passing.
