# Histories and lists as records of the application

Status: in force.

## The problem

A finished order showed no time, call or answer. With 40 orders whose capture had failed, nothing could list them, short of a full export and a script. The targets were 1.25 times an order's CPU for a history, and 1.5 times for a listed state.

## One wrapper

`Tracking` wraps the registry and each run's transaction. A `State` that listed itself would have needed no wrapper, but it would have missed a `purge`, a `delete` or a plain `put`, and left the key listed for good.

A history's line is one record with a lifetime.

| Name of a line | Verdict |
|---|---|
| The time alone | Runs in one millisecond collide, and a clock that goes back reorders lines |
| A counter from 1 | After a shorter lifetime is deployed, the counter expires before old lines, and new lines overwrite them |
| The later of the time and the last line's name, which a second record keeps | Right, and used at first. Each run read and wrote that record, and looked the new name up in the store. |
| The op of the open entry, and a count | Chosen. The library writes `~h/+`, and the primary names it. No row can have that name, so it needs no look-up, and waiting chains and timers need not keep it. |

`now()` holds a run back while clocks disagree, and a note must not. `roughNow()` was added for that. Its first version read the machine's clock in `app`, which the architecture's test refused.

## A list's entry commits with its key

Lists were first made of messages to 64 keys, which counted enterings and leavings, so that their order did not matter. That took two exceptions in the core: such a message could not be cancelled, and had no limit of hops. It still broke. With one node's uploads cut from an archive, 60 keys were restored, and a list named keys that were not in its state and lacked others that were, for good.

| Option | |
|---|---|
| Check each page against its keys | It hides stale entries, but cannot find a missing one. |
| Entries with versions, and `~relist` on every key | It needs an operator, and a tombstone that names a purged key. |
| Lists refuse after such a restore, until a scan has rebuilt them | A generation in every entry and in the workers' protocol, and a scan of all keys that must survive fail-overs |
| Each group lists its own keys, in the decision that changes them | Chosen |

**The wrong guess** was that a list must be built on the public API alone. A group's log is cut between decisions, so nothing can part two rows of one decision. The library writes a note in the key, `~lists`. The primary mirrors each change of it, and a purge, into rows of the empty key, on which no handler can run. Debts, both exceptions and the lag are gone, and workers and test kits only write a record. The core gained 70 lines, and a purge reads one more row.

A page asks each group for twice its share plus 8, and ends where the first of them was cut off. Asking each for the whole length would read 64 times what a long listing needs.

A misspelt state gave an empty list. Only the application knows its states, so a listing also runs its query `~tracking`. That refuses a state which is no longer listed too, whose entries nothing keeps right.

Eight mistakes were planted in the libraries at once, such as naming a line by its time alone, and undoing while a step is open. The test that was meant for each failed.

## Cost

`testing/primary-cost/run '. plain' '. plain -Dtrack=history' '. plain -Dtrack=list'`, 15 rounds on a busy machine. For the list, each order enters one state and leaves it.

| An order, on its primary | µs | Of plain | Allocated | Logged bytes | Reads of the store |
|---|---|---|---|---|---|
| Plain | 63 | 1 | 16.8 KB | 691 | 3.4 |
| A history, with the second record | 93 | 1.45 | 21.9 KB | 876 | 9.3 |
| A history, named by the log | 80 | 1.24 | 20.2 KB | 819 | 3.4 |
| A list by messages, on an older engine whose plain order took 76 µs | 124 | 1.62 | 40.8 KB | 1,314 | 6.6 |
| A list in the key's group | 83 | 1.31 | 20.4 KB | 736 | 5.7 |

## Reading

Three nodes of `semel dev` with 64 groups ran from the package, on a busy machine. `semel send` put 200,000 keys into one state in 47 s, and the list then had exactly those. A million keys were not tried.

| Read | Target | Eight in a row |
|---|---|---|
| The first page of the list | 200 ms | 823 ms on cold nodes, and then 112 falling to 40 |
| A history of one line | 50 ms | 13 to 45 ms |

The whole list took 17 s. Those figures are of the lists by messages.

**A million keys are still unmeasured.** Two runs of `bin/larkfield lists` filled the list, and then asked for their first page while cold nodes on a crowded machine kept orders waiting for over a second. One page took over 3 s, and the other was refused because a node did not answer. Whether the list had a part in that is not known. The lab now waits and asks again.

With 100,000 keys, three light nodes and 64 groups on that crowded machine, the list was exact, and its first page took 1,455 ms and then 273, 163 and 231. **So the 200 ms are not shown to be met.** A node runs only four listings at once, so a page takes several rounds of reads; that is the first thing to try.
