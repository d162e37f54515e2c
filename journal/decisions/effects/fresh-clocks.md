# Only a fresh answer says that a time has not passed

Status: in force.

## The problem

A key or a deadline allows a call only while some time has *not* passed. Heartbeats were the only evidence, and a heartbeat cannot show that: it may have been on its way for a day. So the node ran its peers' clocks on by its own, let absent members vouch, doubted peers after a jump, and compared a bare majority's spread with itself. That made nine readings of the time.

Each fix made the next bug. [Two paused machines](../../bugs/applications/two-paused-machines-send-a-late-call.md) sent a late call, and [a fresh](../../bugs/applications/fresh-absence-pays-twice.md) and [a skewed absence](../../bugs/applications/skewed-absence-pays-twice.md) each doubled a charge. [A woken machine](../../bugs/applications/woken-machine-calls-before-it-hears.md) and [a fast one](../../bugs/effects/short-key-lifetime-pays-twice.md) still did.

The simulator saw none of the standstills, because it could not stop a monotonic clock. With two faults that do, the old code doubled an action in 2 of seeds 1 to 300, namely 34 and 251. Its check also excused one fast clock, and without that excuse seed 6014081 failed.

## The rule

1. A backup puts its wall clock into its echo of a round. That reading came after the round began, so a majority's readings bound the time from above.
2. Heartbeats bound it from below. A mark takes that lower bound.
3. A third party's call is written only on a connection that was open before the last answered round began.

A standstill before the connection opened shows in the echoes, or has ended the view. One after it must outlast the connection too. Callers get one range, `AgreedTime`, and `TimedRounds` makes it. A keyed retry needs [every member's clock](any-clock-holds-a-retry.md) as well.

| Option | A woken machine | Cost |
|---|---|---|
| More tests of heartbeats | Calls until it reads one | Four fixes had tried that |
| A round before each call | May stand still after the round, and then open a new connection | A round trip for each call |
| **A round after each new connection** | Must also find its connection still open | A round trip for each group's first call on it |

## Attacks

| Attack | Answer |
|---|---|
| A first attempt has no age, but a successor may have made it meanwhile | It needs the round too. It needs no clock, since a confirmed view has had no successor. So it goes on while clocks disagree. |
| The node leads a later view, whose round clears the old view's call | A call keeps its own view's `Confirmations` |
| A round was under way when the connection opened | Only its beginning counts |
| Dead members' heartbeats count after a standstill | They give only the lower bound |
| So do their echoes, until the next round, which a sleeping group never starts | Any later heartbeat that overtakes its sender's echo by 1 s voids the round. That keeps no state, and costs one round trip. |
| A fast clock is among the first three echoes | A round whose majority is over 1 s apart waits for the other members that are up, for at most 250 ms. Later echoes still count. |
| Reads start rounds so fast that a distant member never answers the last | Only one round in 200 ms is timed, unless something waits, and the oldest is counted until it is answered |
| A connection opens while a round is under way | It gets a round of its own at once. At first it waited for both, which [stopped some calls for good](../../bugs/effects/new-connection-waits-two-round-trips.md). |
| A group with no majority blocks the queue that all groups of a loop share | Its calls wait outside the queue, and fail as unsent after 2 s |
| A server closes each connection, and a call finds a newer one after every round | Over HTTP/1.1 it keeps the one that it has |
| The wait makes the connection stale, since a server that restarts teaches an idle limit of 50 ms | A first version then never sent a call while rounds took longer than that. A connection beside which a call has waited may now be idle for 500 ms. |
| A sleeping group has no recent round for `tx.now()` | Its last round runs on by the monotonic clock, and each heartbeat tests it. If it is void or too wide, the run waits for one round before it is refused. |
| Retries that wait for the clocks count as failures, and slow the destination | They are stopped before their first byte, which blames nobody |
| One clock makes erasure late | It is due by most of the clocks that the node hears |

## Beside the last release

Its backups echo no clock, and its primaries cannot read one. A backup sends its clock to a node whose heartbeats name level 12. The group's own level would be the usual test, but a backup does not know it, and nothing is stored.

| For an echo with no clock | Result |
|---|---|
| Count nothing | Calls stop until most nodes are upgraded |
| Take the fastest clock that is heard | Safe, but one clock that is 6 s fast refuses every `tx.now()` during the roll |
| **Take a heartbeat of that backup which arrived after the round began** | Calls go on. A new connection waits up to about 100 ms. |

That is a guess, since the heartbeat may have queued. It still needs all that the old release lacked: a confirmed view after the connection, and a live majority that has been heard since. The scripts of a woken machine pass at level 11 too. The old code failed the three that were run on it.

It is not safer in *every* run. The old code doubted all peers for a second once any one's clock had jumped. Now, if two machines of a group with a member down stand still together, a third backup's echo may come with only stale heartbeats, while the fourth's are fresh before its echo. The old code acted twice whenever no fresh heartbeat had come at all, which takes far less.

## What it costs

| | Before | After |
|---|---|---|
| Messages of one waking group in 55 s, at the newest level | 1,820 | 1,820 |
| Messages of a sleeping group | None | None |
| Bytes in a round's echo | | 6 more |
| Work for a call on an open connection | | One volatile read, and no object more |
| A backup's clock jumps ahead | 429 for a second | One round trip |
| A bare majority with a wrong clock | Vouching spared some waits | [Deadlines](../../bugs/applications/deadline-waits-for-the-clocks.md) and [retries in doubt](../../bugs/effects/backups-clock-stops-keyed-retries.md) wait. Signatures go by the primary's clock. |

A primary with a slow clock now counts a delay from the last heartbeats, so that is short by their age, up to 55 ms and their transit. One with a fast clock no longer makes it long.

## Seeds

| Code | Seeds | Failed |
|---|---|---|
| The old, with standstills and no excuse | 1 to 300 | 2, by double actions |
| The new | 1 to 500; 700 from 21000000; 1,500 from 22000000 | None |
| The new, with standstills in every seed, and most nodes left at level 11 in half of them | 1,000 from 23000000 | 27, by stalls, and none of those with the fix below |
| The same, with that fix | 500 from 24000000 | None |

A simulated node of level 11 runs the new code. As a primary it waited for clocks that its upgraded backups rightly did not send. It now goes by the lower of the two levels, as they do.

## Wrong guesses

- That `tx.now()` should be the range's upper end, so that no timer is early. It would then be ahead by a round trip, and fall back with every quicker round.
- That a round should expire after 2 s for all uses. Every first command of a sleeping group would have waited, and its status would have said that its clocks disagree.
- That planted mistake 24d needed more seeds. A paused node is also unheard, which a second test catches. Only a loop that hangs while heartbeats go on shows it, and a script now does that.

## Tests

`TimedRoundsTest`, `HeldRequestTest`, `WrongClockTest` and `PausedPrimaryScriptsTest`. The simulator checks every seed with `ExactlyOnce` and `StartsInTime`. Planted mistakes 92a to 92g.

## As built in 2.0.0

A heartbeat that shows a later time than its sender's echo allows makes the latest end of the time unknown. Calls and commands that need the time then wait for one round.

A backup of a release below level 12 echoes no clock. Its echo counts once one of its heartbeats has arrived since the round began, with the clock in that heartbeat.
