# Turns among keys, and one count of failures

Status: in force.

## The problem

Effects that fail or hang must not keep new ones waiting. [Stuck effects](stuck-effects-and-limits.md) had four cures for that: eight turns of four kinds,
the newest first, a list of 16 suspected keys with a search past them, and a reserve. A review asked for turns among keys and a cap on each key's calls instead.
[One judge](one-judge.md) had argued against that without building it.

## Options

`HoldUpTest` has 12 cases: three kinds of poison, with one bad key, 300 bad keys, 32 groups of bad keys, and one key's endless stream.

| Option | Cases passed | |
|---|---|---|
| Turns, and a cap of 8 calls for each key while calls are scarce | 4 | Committed as "Try turns among keys and a cap on each key's calls", and reverted. It fails every case with many bad keys, since each has one effect and no cap applies. Hanging calls fill the concurrency before anything is scarce, and only a reserve then helps. |
| **Turns, and the newest 32 effects of keys with none waiting pass the others** | 12 | Chosen. |
| The same, but an effect stops passing after 3 s | 11 | At two calls a second, two of ten good effects fell in among 300 bad ones. It is now 13 s. |

A key that has effects waiting is the only suspect that is needed. That replaced the list of suspects, the search and its cursor, and the oldest effect's turn. An
earlier attempt made a key's good effects wait behind its own backlog. They now go first within that key's turn.
Two cures stay, because nothing about keys can do their work: the reserve, and the three shares of new effects, old ones and retries.
A healthy destination's effects still touch no key.

Effects that wait for the concurrency now take turns too, and over 512 of them are paced as a backlog. Before, only an outage made one.

## The fence's failures

Each group counted its own failed control calls. That count chose the next wait, ended the lease in the log, and slowed the node's rate through
two other classes. `AddressState` already knew for how long an address had only failed, so all three now follow from that.

A shared count of failures would have been wrong for the wait: 13 groups that fail together would reach the longest back-off after one hiccup. The wait
follows from the time instead. The price is that the log says that an unreachable receiver has no lease after 2 s of failures, where it took about 1.1.
