# Nodes that were full of uncommitted entries stopped for good

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** In the simulator, five primaries on five nodes each took a burst of large records while their entries were lost for 200 ms.
Nothing committed afterwards, no view changed, and every command got 429.

**Cause.** A backup takes no entries while too much of its node's log awaits a checkpoint. That counted uncommitted entries, which a checkpoint only
logs again. Each node was full of its own primary's, and those could commit only at the others. A group's limit on uncommitted bytes did not prevent
it, since that counts compressed bytes and the node counts plain ones, and since a node has many groups.

**Fix.** A backup that its group cannot do without leaves out the uncommitted entries that checkpoints have carried over. They still stop commands,
snapshots, and backups that are not needed.

**Cost.** Such a backup may hold its groups' uncommitted entries beyond the node's limit. They are compressed, and limited for each group.

**Tried and failed.** On paper: limiting a group's uncommitted log in plain bytes slows a hot group, and enough groups still fill a node.

**Test.** `UncommittedLogScriptsTest`. It was not run on real processes.
