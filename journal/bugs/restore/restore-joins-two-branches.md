# A restore applied one branch's entries to another's checkpoint

Status: fixed.

**Found by** the simulator's seed 6040977 at 79ad4966. It has not been shown on real processes.

**How it showed.** A group's stream lagged, and a checkpoint at op 355 was uploaded ahead of it. Every disk was then put back to before that op, and the group went on, and archived other entries from op 354. A restore installed the checkpoint, applied the new entries from 356 to it, and failed with "effect 22 of payment is not open". Entries that happened to fit would have given a wrong state, with no error.

**Cause.** Each entry's hash was checked against the entry before it, but the first was checked against nothing.

**Fix.** The first entry must follow the checkpoint's hash, in the restore and in the take-over's trial. Otherwise it is a gap like any other, and the restore is refused before the old cluster is shut out. [That refusal is a bug of its own](checkpoint-of-an-abandoned-log-bars-the-end.md).

**Test.** `ForkedArchiveTest.aCheckpointIsFollowedOnlyByTheEntriesOfItsOwnBranch`. With the change applied to 79ad4966, the seed's restore is refused.
