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
The last two options were built.

| Option | |
|---|---|
| Take the path out of the key | A provider that scopes keys by path acts twice anyway. Another replays the first answer, and the application records a booking that does not exist. It also changes keys across an upgrade. |
| Offer random numbers that derive from the root | Exact, but only for programs that use them, which can already take IDs from the input. No help with times. |
| Run the handler twice, and compare | Misses a date from the system's clock, and a random number that an earlier run stored |
| Hold every follow-on | Safe, but each order in flight needs an operator, although most paths are constants |
| Hold a name unless all of it is accounted for | A regular expression let words pass as constants, and anything else had to be in the application key or the input. It was a guess: `/bookings/otter` and `/bookings/heron` booked twice. Deleted before any release had it. |
| **Hold every generated key of a run that may have a twin, unless `stable-names` is set** | No guess. An operator who says nothing gets unknown effects, and never a repeat. |

Proof from the archive was weighed too: trust a path that many archived chains share. A path with today's date passes that test.

The declaration could have been an option of `release`. But handlers run before the release, so each row would need a mark to be judged when it is sent, and each group a stored verdict: a new feature level.
In the cluster file it changes no format, and the application's authors can make it before any disaster. A held call keeps its key, so a provider still recognises an operator's mistaken `repeat`.
The exception is several timers of one command, whose keys could swap and so take in their names.

A random target may lie in another group than its twin did. So if any group's archive is incomplete, every group is restored as such.

## Retries of lost commands

Nothing marks a client's command as a retry. The first fix doubted one only if its own run had a suspect name. That missed later runs of its chain, and the manual said that no restore could keep a retry from acting again at a fenced or at-most-once destination. A hold can.
A check from outside also found a retry's overdue keyed call withdrawn although the lost history had made it, in 39 of 461 calls. With the last option below, it found no fault in 704 calls with changing names and 566 with stable ones.

| Option | |
|---|---|
| Doubt every command for `idempotency-retention` | Needs no word, but every order of a week needs an operator |
| Have clients send the time of their first attempt | Would tell a late retry apart, so the limit is the protocol's. Not built: plain HTTP clients and webhooks' senders would still need the operator's word. |
| Release, and go on doubting until a second command | A keyed service works until `key-lifetime` has passed, and then every order becomes unknown if that command was forgotten |
| **Doubt every command's whole chain until the release, and refuse that without `--retries-over`** | One moment, which the operator chooses. The hold's reason already says that the archive was incomplete, so nothing new is stored. |

The price is that new orders before the release are held too. After a restore to an earlier time no command is doubted, since the ledger refuses retries.
A command that may have run in another period is held even with `stable-names`. A group whose archived log had no destination yet used to start with no hold, and now has one.
A retry after the operator's word is [an assumption](../../../docs/guarantees.md#what-an-operator-declares-after-a-restore-is-true).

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

## Details at 2.0.0

- A message counts as a call to its target's key and command, and a timer as a call to its own command. Each begins a new chain from the key that it gets.
- A command that runs again after `idempotency-retention` gets new keys. To ensure that, its idempotency record stays on disk for a whole period.
- With the defaults, a lost command's retry falls in another period in about one restore in 85, for each hour that is lost. A `once` name's key has no period.
- A timer that was scheduled below level 7, or in the period in which a restored group reached it, has keys that cover its name. If it is scheduled anew after a restore, its calls are held.
- An effect from below level 5 keeps its old key: its ID and, after release 1.0.0, 16 more hexadecimal digits.
- `user-agent` and `accept` with its variants are no part of an address. A header is a credential if its value has a `${...}` reference, or its name contains `auth`, `cookie`, `key`, `passw`, `secret`, `signature` or `token`. An effect from older data with no address is bound to the one in force when an upgraded node first loads it.
- If `key-lifetime` changes, effects in doubt keep the shorter one. If `timeout` is lowered, they cannot be resolved until the old one has passed.
