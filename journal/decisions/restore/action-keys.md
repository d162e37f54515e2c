# Keys that name actions

Status: in force.

## The problem

A drawn idempotency key was the effect's ID and a random nonce. That was unique, and wrong in three ways. A follow-on that a restored history emitted again got a new key, and so did
the retry of a lost command, so the provider acted twice ([lost command](../../bugs/restore/lost-command-runs-again.md), [later backup](../../bugs/restore/later-backup-sends-a-follow-on-again.md)). And from a group's
1,000th effect the key had more than 38 characters, which a black-box script showed a provider with that limit to refuse.

Two things are wanted. One action gets the same key in every history, and two actions never get the same. Where they conflict, the second wins, because a shared key gives a false outcome with no fault at all.

## What goes into a follow-on's key

Take three programs in which effects A and B are open together, and their outcomes may come in either order.

1. Whichever comes second emits a call, as Larkfield books its courier.
2. Each emits its own call to the same path, such as a refund of its item.
3. Each emits the very same call, such as a fixed fee.

| Option | 1 | 2 | 3 | A body with a time in it |
|---|---|---|---|---|
| The parent's key and a position | Doubles | Right | Right | Right |
| Root, destination, path, and a count that is passed down in effects' rows | Right | **One key for both, with no restore** | The same | Right |
| The same, with the count in a shared row | Right | Swaps keys: one refund twice, the other never | Right | Right |
| Root, destination, path and body | Right | Right | **One key for both** | Doubles |
| The same, with a shared count | Right | Right | Right | Doubles |
| **Chosen:** a shared count, and the body only once the chain has forked | Right | Right | Right | Right until the chain forks |

No rule gets the last cell too. In program 1 with a changing body, the key can rest on neither the parent nor the body. If A alone emits, its key must not depend on whether it came first, so it is
that same key. So is B's if B alone emits. In program 2 neither handler knows what the other will do, so both would take it.

The first guess was to add the body only while a sibling is still open. That depends on the order: A's call has the body in its key when A comes first, and not when it comes last. Whether a chain
has *ever* forked is decided by ancestors alone, so it is one inherited bit.

A command's own calls are counted apart from the follow-ons, so they need no row. A follow-on's count, unless it can be [passed down](#cost), is a record of its application key, under a name that no handler can spell. Expiry already keeps
such records while a handler is waiting. One row for a whole chain was dropped on paper, since it grows with every new path of a loop.

## The root

It is 96 bits of SHA-256 over a kind byte, the group's secret, the idempotency record's key and the fingerprint. Timers and messages get further kinds. The cluster's name would have kept two
clusters apart too, but a restore changes it, whereas the secret that hashes rows must survive one. An effect of older data has no root, so its follow-ons use its command ID.

A client may use an idempotency key again after its retention, and the command then runs again. With the same root the provider would replay, and the application would credit twice for one charge.

| Option | |
|---|---|
| Accept it | A wrong answer with no fault, wherever `key-lifetime` exceeds the retention |
| Put the time divided by the retention into the root | Free and exact. But a lost command's retry that crosses a boundary doubles: one restore in 24, after an hour's outage with a day's retention. |
| **Keep the record for twice `key-lifetime`, and hash the last run's command ID into the next root** | Costs nothing with the default 7 days and a key of 24 hours. Otherwise records stay longer. A provider that remembers for longer still replays. |

The last alone [proved too little](../../bugs/restore/command-that-runs-again-draws-its-old-keys.md), so the root now has the time's period as well.

An operator's `repeat` keeps the key, as the manual promised: if the operator is wrong, the provider can still recognise the call.

## Timers

Level 6 drew a timer's root from its name. A name such as `remind-<time>` differs when its run is made again in a restored history, so the provider acted twice.

| Option | |
|---|---|
| Hold every call of a timer that a lost history may have scheduled too | Safe for those, but each recurring charge needs an operator after a restore. Nothing shows that a client's command is a retry, so its timers still double. |
| Drop the name at once | Changes the keys of stored timers, and of every history that is restored across the upgrade |
| **From level 7, draw from the timer's command and a count** | As for calls to one path, timers of one command must be scheduled in a fixed order. Sorting by name would fail for random names. |

That first form was wrong for programs that followed the manual: a handler that goes through a `Set.of` has another order in each process, so its timers swapped keys. A run's timers are now counted in order of name.
That is right for fixed names in any order, for one timer with any name, and for names that hold the same time. It fails for several random names, which the manual already forbade.

Roots of level 6 all have their top bit set, so the new ones have it clear, and a timer stores nothing more. The first draft went by the group's level alone. That would have doubled calls with *fixed* names
when a history of level 6 is restored by a later release. So such a group draws by names until its period ends, after which a retry draws new keys anyway, and it holds the calls of timers that it schedules anew.
Two cases remain, both in an archive of level 6 that has lost commands: their timers' names differ at the retry, or the upgrade itself is among what was lost.

An effect's name was never in a key. A message's target and a call's path stay in it: without them, a handler that now picks another warehouse or another charge would get the first one's answer.

## Names that may differ

A follow-on to `/bookings/<random>` drew another key in a restored history, counted as a safe retry, and booked twice. A message's target and the order of several timers' names had the same fault.
Only the last option was built.

| Option | |
|---|---|
| Take the path out of the key | A provider that scopes keys by path acts twice anyway. Another replays the first answer, and the application records a booking that does not exist. It also changes keys across an upgrade. |
| Offer random numbers that derive from the root | Exact, but only for programs that use them, which can already take IDs from the input. No help with times. |
| Run the handler twice, and compare | Misses a date from the system's clock, and a random number that an earlier run stored |
| Hold every follow-on | Safe, but each order in flight needs an operator, although most paths are constants |
| **Hold a name unless all of it is accounted for** | Words pass as constants. Anything else must be in the application key, or in an input that both histories had. |

This changes no format and no key outside a doubted chain, and a cluster that was never restored pays one test of an empty list. It errs towards holding: an ID from a record or an answer is held too,
since a lost command may have changed it. Its blind spot is a changing part that looks like a word.

The first draft also held timers named `<time>1` and `<time>2`, which an existing test rightly wants to run. Only their order matters, so names that differ in a count at the end pass.

A random target may lie in another group than its twin did. So if any group's archive is incomplete, every group is restored as such.

Nothing marks a client's command as a retry. Until the release every command is treated as one, but only if its own run has a doubted name, or all new orders' fenced calls would be unknown.
Going on with that after the release would stop every order of such a program, so a late retry [still acts again](../../bugs/effects/what-level-6-leaves-open.md).

## Cost

`testing/primary-cost/run` with the plain Larkfield and `-DthirdParty=true`, so two keyed calls an order, builds in turn. The machine's load was about 50 on 32 cores, so go by the ratios.

| | µs an order | Median ratio | Allocated | Logged | Store reads |
|---|---|---|---|---|---|
| Random keys | 76.9 | 1.000 | 30,440 | 715 | 3.4 |
| Action keys with no count row, which is wrong | 77.0 | 1.034 | 31,906 | 761 | 3.4 |
| Action keys | 81.0 | 1.049 | 32,175 | 786 | 4.4 |

The first version made a digest for each hash, and a map for each run. It allocated 3,600 bytes an order more than random keys, at ratios of 1.086 and 1.045 in two runs. The row was expected to be most of the cost, and was under a third of it.

A cluster also pays for a row at every replica's store, which that tool does not count. So the row was then taken out of the usual chain. While a handler is the only one of its chain that waits, every later handler
descends from it, and it passes up to four hashes down in its effects' rows. The primary knows that from a counter in memory. After a fail-over, a spill, or a call beside a waiting sibling, the count is in a row as before,
and starts from what was passed down. Both ways give the same keys. Against the row alone, that took store reads from 4.4 to 3.4 and logged bytes from 791 to 771, at a ratio of 1.000 in the primary's time.

**Tests.** `ActionKeysTest`. In the simulator `TrueOutcomes` and `ExactlyOnce`, with mistake 25c.
