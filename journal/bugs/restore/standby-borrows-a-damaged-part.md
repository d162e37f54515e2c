# A take-over from a standby can borrow a damaged part

Status: open.

**Found by.** A model that [had not written the standby](../../measurements/checks/checking-the-standby.md).

**Cause.** Such a take-over reads no checkpoint, which is why it is quick, and its first checkpoints borrow the old history's files. If the archive has damaged one of those, the new history is damaged too, until its next regular checkpoint. `semel backup verify` shows that, and the status does not.
[A restore to a time](new-history-borrows-a-damaged-part.md) had the same fault, and now borrows nothing.

**Not tried.** Beginning a checkpoint that borrows nothing as soon as the cluster serves, which would shorten the half hour to the time of one upload. No test holds this bug yet.
