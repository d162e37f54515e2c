# `recover keep` refused the history of a node that had just been swapped out

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

Fixed by [deleting `semel recover`](../../decisions/restore/deleting-recover.md). The rest of this page describes that command, and its tests are gone with it.

**Found by** a model, testing from outside.

**How it showed.** Only node 3 held the history to keep, and it had stopped just after another took its place. `recover keep 3` exited with 2, and said that it reached too few members, though it reached a majority.

**Cause.** The command refused any keeper that was no member of its own epoch.

**Fix.** Such a log ends at the change of members, so the new members fetch all of it as they would after missing that change. Its holder has no vote and cannot ask for the restore's mark, so nodes with no replica now remember the decision too.

**What is left.** The log of a node that was still joining is refused if no member with its history is up, now with that reason. Members do not fetch the entries of their own epoch from it, and would wait for ever. That is from reading the code: no fix was tried.

**Test.** `KeepALeaverScriptsTest`, and `RestoreTest.aHistoryThatOnlyALearnerHoldsCanBeKept` in `vsr`, which is expected to fail. The command's own refusal was rerun only on real nodes.
