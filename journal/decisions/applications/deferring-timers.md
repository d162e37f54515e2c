# A timer that cannot run yet waits in its place

Status: in force.

**Problem.** A key's timers must fire in order, but one whose worker was down moved to the queue of stuck timers, and [was overtaken](../../bugs/applications/worker-restart-reorders-timers.md). The order must survive a fail-over, other keys must go on, and on a full disk a wait must write nothing.

| Option | Why not |
|---|---|
| Stop all of the group's timers, as was done while a jar loaded | One application's worker would stop the others' timers, and one timer that is always slow would stop them for good. |
| Keep the waiting timers in memory | There are 512 places, and an input may have 256 KiB. |
| Move them to the stuck queue, with a stored row for each key | This was the first plan, and had a table number. One row is not enough: the held timers need an order among themselves, so it becomes a stored list that `unschedule` and purges must keep up. Each wait writes the whole input, and it needs a feature level. |
| **Leave them in the queue, and pass over them** | Chosen. |

Only the last was built. The stored queue is already in the right order, so a new primary that starts from its first row needs nothing else. The primary remembers, for each key, how many of its timers it has passed over: 64 bytes, charged to the memory budget. A timer of such a key is passed over without a run. A second after its last pass, a sweep reads those timers again in order, and skips the rest of a key once one has been deferred again. It spends at most four failing runs a tick, as the stuck queue does.

A Bloom filter of keys would have bounded the memory, but a key that collides with one that waits for ever would wait for ever too. If a clock is set back and a new timer lands among those passed over, the queue starts again from its first row.

**Cost.** A timer that fires at once pays two comparisons. No format changes. If the waiting keys take more than the group's part of a tight memory budget, no further timer is tried until some have fired. While a timer waits, a new primary reads the queue from that timer on.

## Details at 2.0.0

- A timer's command would get 429 if its worker is down, if it emits an effect with an outcome handler while a declared destination is over its quota, if the group has no room for what it writes, sends or cancels, or if it asks for the time while the clocks disagree. Its key's later timers wait behind it, through fail-overs too.
- A stuck timer holds up no other key, unless so many keys wait that their 64 bytes each make the primary's memory tight. It is retried within 10 s, or more slowly if a group has over about 800.
- The primary logs up to 20 timers' refusals a minute in each group.
