# Snapshots of every node that are put back unmarked pass for a power cut

Status: fixed.

Fixed by [holds](../../decisions/restore/holds.md) and [action keys](../../decisions/restore/action-keys.md). The argument below assumed that an open effect must be sent unasked, but it can wait for an operator.

**Found by.** A model, reading the code; then shown in a unit test.

**How it showed.** An at-most-once effect that was unsent in the snapshots, and was sent afterwards, is sent again.

**Cause.** A volume's snapshot has the same files, inodes and times as the volume had.

**Why no fix was seen.** None seemed possible in the nodes. In one run all lose power at some moment, and boot an hour later. In another they are snapshotted at
that moment, run on, and are put back an hour later. Disks and clocks are the same in both. The open effect must be sent in the first run,
and must not in the second. Only a fenced receiver remembers the difference, and its destination halts. The operator knows, and marks the
copies by emptying their stamps.

**Tried and failed.** One design was weighed and not built: treating every restart of a whole group as a restore would make each open
third-party effect unknown after any power cut.

**Test.** `LostHistoryTest.anEffectIsNotSentAgainAfterEveryDiskWentBackUnnoticed`, and `FullRestartTest`.
