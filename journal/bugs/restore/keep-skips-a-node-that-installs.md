# `recover keep` passed over a node that was installing a snapshot

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by** a model, reading the code.

**How it showed.** In the simulator, a node was installing a snapshot of one history when the operator kept the other. The group never became whole.

**Cause.** The decision was ignored while the store's copy was being replaced, and the command does not repeat it. The node kept the history that had
been given up.

**Fix.** A replica that is installing is dropped at once. A node that has no replica yet, or whose log is the one kept, acts on the decision when the
install ends. A transfer that is under way is given up.

**Cost.** A transfer of the right history may have to start again.

**Test.** `LossScriptsTest.aNodeThatIsInstallingTheOtherHistoryDropsItToo`.
