# A surviving minority hid a detachment

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** One old node of three still ran, and the cluster file lacked the `detached` line. The archive counted as complete, and a retry acted again.

**Cause.** A node's status spoke only of the groups that it led, and a minority leads none.

**Fix.** A replica that has had no primary for a second reads the attachment from its own log, off its loop, and reports the log's end if effects do not wait (`LoggedAttachment`). That counts against an archive which does not go beyond that op. So a stale replica cannot spoil a sound archive, and no replica can vouch for one. Following the attachment at all times would have made backups unpack every entry. [A later fix](backup-with-a-primary-hides-a-detachment.md) has the restore ask for that reading.

**Still open.** [A backup that hears its primary](backup-with-a-primary-hides-a-detachment.md) tells nothing.

**Test.** `RestoreCommandTest.aLoneBackupTellsOfADetachment`.
