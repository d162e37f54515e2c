# A take-over from a standby could borrow a damaged part

Status: fixed.

**Found by.** A model that [had not written the standby](../../measurements/checks/checking-the-standby.md). No release had it.

**Cause.** Such a take-over reads no checkpoint, which is why it is quick, and its first checkpoints borrowed the old history's files. If the archive had damaged one of those, the new history was damaged too, until its next regular checkpoint. The status called it complete, and calls left.
[A restore to a time](new-history-borrows-a-damaged-part.md) had the same fault, and had got a case of its own.

**Fix.** One rule replaces that case: **a history borrows only parts that its restore has read.** Each restored node leaves a list of them (`Loans`). For a group that was kept from a standby, the follower has done the reading, ahead of time (`PartChecks`).
Each primary then replaces its borrowing checkpoint at once, at the same op if need be, and until then its state is `borrowing`, and `semel backup status` exits with 3.

| Option | Verdict |
|---|---|
| Read the parts during the take-over, or hold calls until they are replaced | The only ways to be sure at the moment of the first call. Both take time in proportion to the data. |
| Only replace them at once | Shortens the window from half an hour to one upload, but calls leave on parts that nobody has read since they were written. |
| The follower reads each part once | An upload that was confirmed is nearly always sound just after. It would miss what decays over the next week. |
| **It reads new parts, and old ones again in turn; and the cluster replaces them at once** | Chosen. It costs a follower its groups' checkpoints, which are at most as large as their log, and four old parts a round. |
| The follower deletes a damaged part, so that the live cluster uploads it again | Not done: nothing deletes on the strength of a read. It says so in its output. |

**[Left](borrowed-part-decays-before-it-is-replaced.md).** A part can decay between its last reading and its replacement. If the new site is lost in that window too, the group cannot be restored to its end, and the restore is refused: no call is repeated. Any object of any archive has that risk, since a running cluster checks only that its parts exist.

**Tests.** Three in `FollowerTest`, from `aRestoreLendsOnlyThePartsThatItHasRead` on; `RestoreScriptsTest.borrowedPartsAreReplacedUnaskedAndNoGroupCountsAsAttachedBefore`. The simulator's `Standby` checks each note against what the follower has read. Mistakes 88e to 88g.
