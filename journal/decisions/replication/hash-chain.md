# Chaining entries by hash

Status: in force.

## The problem

Logs were matched by op and view. A primary that is put back with its memory writes those ops again with other content, and
[one such machine could lose an acknowledged command](../../bugs/replication/put-back-by-a-moment.md), or leave replicas with different states and no alarm.

## The options

| Option | Verdict |
|---|---|
| A deposed primary fetches its own uncommitted entries again, and compares them | What was built before. It forgets at a restart, and only the author can notice. Deleted. |
| A random number in each entry | The generator is put back with the memory, so it draws the same numbers |
| Store the previous entry's hash | Every replica must hash every entry, and a checkpoint has no hash of its own |
| Store the entry's own hash, which covers the previous | Chosen. Only the primary hashes in normal operation; the others compare numbers. |

One thread, on a busy machine, with the 25 bytes of head:

| Body | CRC-32C and CRC-32 | SHA-256 |
|---|---|---|
| 200 B | 0.10 to 0.13 µs | 0.65 µs |
| 4 kB | 0.24 to 0.29 µs | 4.0 µs |
| 64 kB | 2.0 to 2.2 µs | 55 µs |

At about 600 bytes of log for an order, in entries of 4 kB, the CRCs cost 0.04 µs an order and SHA-256 0.6 µs. That is computed from this table; it is far too
small to show in a cluster's 170 µs. Nodes are trusted, so nobody looks for collisions, and the CRCs were chosen. An entry and a prepare each grow by 8 bytes.

## Wrong guesses

- *Checkpoints can do without the hash.* A restarted primary would then not know the hash at its log's base, and would let a deposed primary keep its own entry there.
- *Noticing a fork is enough.* If the put-back primary reaches one lagging backup first, that backup has the longest log, and the next view change picks it over the
  branch that committed. So reports carry their tails' hashes, and the new primary counts who may hold each branch.
- *Two tails always overlap at the fork.* `ForkTest`'s seed 25 stopped a group needlessly: a member had committed beyond the fork, so it seemed that it might hold
  either branch. A later hash that it shares with one branch now places it.

## What it does not do

A put-back machine that writes nothing new leaves no fork. And if two holders are away, the second branch can commit too. Both are within
[the assumptions](../../../docs/guarantees.md#assumptions); the second now stops the group when the branches meet, as long as both are still in memory.

The seeds cannot put a process back with its memory, since that needs a twin run. They check that hashes chain and that checkpoints keep them. Forks are played by
`ForkTest`, with 500 random placements, and by `OldDiskScriptsTest` on whole hosts.
