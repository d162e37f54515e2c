# A group can fork again just after its fork was accepted

Status: fixed.

**Found by.** A model that tested from outside.

**How it showed.** After a true fork, an operator detached, and attached while one node was down. Groups went from `attached` to `forked` within half a second. Nothing more was lost. With all nodes up it did not show in seven tries.

**Cause.** `attach` writes a note, which makes each node forget what it knew of the archive. A group may attach on its bridging checkpoint before its node sees the note. The node then reads only the streams' marks, which still name the abandoned log. The group has kept that op for the absent node, and finds another hash.

**What is mended.** The abandoned log ends before the attachment, so it proves no new loss, and the group [refuses no client](forked-group-answers.md). Its effects still wait until an operator detaches and attaches again.

**Fixes weighed, not built.** To attach only on a stored mark would keep an idle group `attaching` for up to a minute, until its next upload. To read each group's last checkpoint whenever a stream opens is left to try.

**Fix.** [One history holds one log](../../decisions/restore/one-history-one-log.md): a loss is accepted only with an empty archive, which has no marks of the abandoned log.

**Test.** `ForkScriptsTest.aLossIsAcceptedOnlyWithAnEmptyArchiveAndThenForGood`, which has the absent node and the note.
