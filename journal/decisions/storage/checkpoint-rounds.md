# Freeing a log that 64 groups share

Status: partly replaced by [Catching up](../replication/catching-up.md) and [Even checkpoints, which yield to the log](even-checkpoints.md).

## The problem

One log for all groups makes syncs cheap, but any one group can then pin it: an idle group whose last
entry is old, a group without a majority, a backup that is down.

## Options

1. **Track what each segment holds, and copy out the stragglers when it is due.** It needs an index by
   segment and a rarely run copying path.
2. **Rounds.** Note the log's end. Have every group checkpoint what is committed and durable, and write
   its view and its remaining entries to the log again. Flush, then free everything before the noted
   position. Chosen: the copies are the few milliseconds of entries in flight, and the path that
   rescues a stuck group runs every few seconds in every test.

Replay has to tell a copy from a replacement. An entry with an op and stamp that the log already has
is skipped; had it cut the log as a new entry does, a crash in the middle of copying would lose
acknowledged entries. Each entry also carries the stamp before it, so that entries left behind by a
snapshot are never taken to follow on from it.

## Backups do nothing until the round

A backup only keeps entries as bytes. The round folds them into sorted changes away from the loop, and
a new primary uses the same fold to build its state. So there is one piece of code that applies
entries, an effect that opens and closes within a round never reaches the store, and four of five
replicas spend no loop time on an order beyond copying it.

## A lagging backup is fed from memory, never from the log

Reading the shared log back would need an index and would let a dead backup pin segments. Instead a
primary keeps checkpointed entries in memory while a member lacks them, up to a budget, and beyond
that the member takes a snapshot. Only primaries need to, so the budget goes five times as far.
Each logged entry notes the commit number too. Without it, a restarted primary whose last entries
were overruled could vouch only for its checkpoint, and would need snapshots after a restart of
seconds.

The budget was at first split evenly between groups, and so was the snapshot rate. The full `in-doubt` scenario
showed what that does to one hot group: two returning members took snapshot after snapshot for two minutes, since
the group kept about five seconds of log and each snapshot took longer. A primary's share now follows its group's
part of the node's traffic, and a lone transfer gets the whole rate. The shares were [later replaced](../replication/catching-up.md#which-log-to-keep).
