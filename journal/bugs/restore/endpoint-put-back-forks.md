# Groups fork although no disk was put back, after their archive had another name

Status: fixed.

**Found by.** A model that tested from outside.

**How it showed.** The nodes were rolled to another host name of the same bucket, and showed `elsewhere`. The bucket was away for 35 s, and the old name was put back. Every group showed `forked`. A restore, which the status advised, lost 735 of 1,084 acknowledged commands. `semel backup detach` lost none.

**Cause.** `ArchiveGate` takes it that nothing is uploaded while the log is uncompared, so an archive that reaches further holds another log. But `GroupArchiver` uploads to what it takes for a copy. Once the outage has put the archive's end below the log's base, no hash can clear the group.

**What is mended.** Such a group [refuses no client](forked-group-answers.md), and the status advises a restore only if disks were put back. Its effects still wait until an operator detaches and attaches.

**Fixes weighed, not built.** To upload nothing to a copy would let the copy pass for complete, since only an upload tells it that effects no longer wait for it. To drop the inference would let a true fork send calls. To log how far a copy was given this log needs a new field.

**Fix.** [One history holds one log](../../decisions/restore/one-history-one-log.md): a supposed copy gets a note, and no upload.

**Test.** `ForkScriptsTest.anArchiveThatHadAnotherNameForAWhileIsNoFork`.
