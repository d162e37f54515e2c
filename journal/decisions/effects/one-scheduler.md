# One scheduler for retries and backlog

Status: replaced by [The backlog in its pages, and retries in the due index](backlog-and-retries-on-the-index.md).

## The problem

Effects waited in four ways: a heap of retries, a count of unknown ones, ranges on disk, and a bitmap on disk that was swept in passes.
A swept effect lost its `Retry-After`, and unknown ones were read again every pass. A new primary neither counted nor listed an unknown
effect until it had loaded it, which behind a paused destination's backlog was never.

## The index

| Option | Why not, or why |
|---|---|
| Rows in the store, keyed by due time | Each back-off would be an entry in the log and a write on five replicas, in an outage, when there is least room for it. Not built. |
| Scan the store from end to end, and skip what is not due | Constant memory, but each pass reads every row, and the receiver cannot be told what is closed in between. |
| **Effects in memory by due time, and the spilled ones as one bitmap for each second** | Spilling still writes nothing. An effect costs from a bit to two bytes. |

Those that are due last leave memory first. An unknown effect is simply due in a minute, when it is parked again. What a new primary
inherits is one cursor, since all of it is due. Only one read runs at a time, which removed the rule that nothing may leave memory during a read.
Keys take turns among the old effects and among the retries that are in memory. New effects keep their order, and the rules of
[stuck effects](stuck-effects-and-limits.md).

Due times are not in the log, so a new primary tries everything at once, at the adaptive rate. Timers will need theirs in the row.
The code is no shorter than before: it keeps more, and the slots came with it.

A retry that was due within a second was at first never spilled. Then a queue of large effects that all fail at once stayed over its
budget, which `LargeEffectsTest` caught. Before that, every spilled retry rested for 5 s, which probably kept one effect of a take-over open for that long.

## Counting what is not loaded

A scan at each take-over would read a backlog of millions twice, beside the reads that commands wait for. So each destination's record
holds its counts of unknown effects and pending outcomes, and is logged again when they change. Data of 1.0.0 starts at zero, and is corrected
as its rows are loaded. An operator's list scans the inherited rows only if those counts say that one is there.
