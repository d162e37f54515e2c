# Turns timed by commits, one frame a turn, and two prompt backups

Status: rejected.

## The problem

The loops spent about half of their time outside handlers. We took that to be paid by the turn, the entry and the frame, and set out to halve it without a longer wait.
[Counting it](../../measurements/speed/what-a-turn-costs.md) showed that only a third of it is. Five designs were still built as throwaways, since together they might have been worth 15 µs an order.

They are in [a patch](turns-timed-by-commits.patch) against `800a5f4c`, with the counters and the command. Two small changes [were kept](#what-was-kept).

## The designs

| Design | How | Expected |
|---|---|---|
| One frame a turn | A node's loops begin their turns together. What they seal is held until the last has sealed, or for 1.5 or 2.5 ms. With so few frames, replication needs no pace. | 8 µs and 1.3 ms less |
| One sync a turn | All nodes turn together too, by the clock, and a log waits 3 ms for their frames | 3 µs more, of the log's |
| Turns timed by commits | A turn begins once the last one's entries have committed, 5 to 11 ms after that began. A commit then never finds the loop running requests, and the loop wakes once and not twice. | 3 µs, for the same wait |
| Two prompt backups | The other two get their entries every 50 ms. The throwaway never switches. | 4 µs |
| Fewer or more loops | Three, or seven, in place of four | More might bear a starved host better |

## What each gains

Settings took turns by the second within one run at 80,000 orders a second on 32 cores, with turns of 7 ms and 1.4 ms for replication unless a row says otherwise. Both runs had clean audits, and slow hosts.

In the second run, these are the 15 to 18 seconds of each setting in which the host withheld under 0.4 cores. The last column is of the other 10 to 13, whose waits also carry over from the second before.

| Setting | Frames an order | Loops' µs an order | Median; p99, ms | Median when 0.4 to 2 cores were withheld; when more were |
|---|---|---|---|---|
| As it was | 0.120 | 154 ± 4 | 15.3; 24.4 | 26; 55 |
| **Echoes wait; timers, replies and outcomes come after the seals** | 0.116 | 153 ± 3 | 14.8; 26.0 | 26; 47 |
| That, with one frame a turn | 0.070 | 159 ± 3 | 13.7; 25.3 | 21; 92 |
| That, with turns timed by commits | 0.096 | 147 ± 2 | 16.3; 26.6 | 27; 69 |
| The same, with replication every 0.7 ms | 0.117 | 151 ± 3 | 14.3; 24.6 | 28; 69 |
| That, with seven loops | 0.135 | 173 ± 2 | 14.8; 27.1 | 27; 43 |

The host withheld up to nine cores during most of the first run, and its seconds were not recorded apart. Each setting had twelve. So its waits show only large differences.

| Setting | Frames an order | Loops' µs an order, ± 3 | The log's | Median wait, ms |
|---|---|---|---|---|
| As it was | 0.113 | 148 | 7.2 | 26 |
| Replication without a pace | 0.152 | 155 | 8.2 | 18 |
| One frame a turn, with replication's pace; without | 0.083; 0.080 | 153; 147 | 8.1; 7.1 | 23; 23 |
| One sync a turn | 0.087 | 152 | 6.5 | 26 |
| Two prompt backups | 0.076 | 145 | 7.1 | 33 |
| Busy groups tick every 40 ms | 0.102 | 145 | 7.3 | 35 |
| Three loops | 0.094 | 144 | 8.8 | 28 |

A second's moves of groups count against both rows that change the number of loops.

## The decision

**None was kept.** A plain change of pace [trades 2 to 4 µs for a millisecond](a-loop-for-replication.md#the-pace). Every design lies on that line, or within the error of it, and each adds a rule.
The two that make one thread wait for another also did worse when cores were withheld, though few seconds show that.

- **Two prompt backups** make each commit wait for the slowest of three nodes, where it now waits for the third of five. That spare is what hides a collection or a withheld core. The bytes still go to all four, so it could never save more than 3%.
- **One acknowledgement for a whole sync** was not built. Votes already share a frame, and making, passing and counting them takes 3 µs in all.
- **Entries read straight into the log's pages** were not built. The copies that it would spare take under 1 µs.
- **Commit notices and rounds for reads** cost nothing at this rate, since every turn has an entry that carries them.

## What was kept

| Change | By itself |
|---|---|
| A backup lets one round's echo wait for an acknowledgement that is coming anyway. A second round is answered at once, so a stalled disk delays an echo by at most 50 ms. | Votes fell from 0.43 an order to 0.36. That should be 1 µs, which no run can show. |
| A paced loop runs its timers last. They had written 20 ms of calls, and ticked, before a turn's commands or a commit's answers. | 2 µs, and 1.4 ms of the p99; see below. The throwaway also read replies and ran all outcomes after the seals. That was left out, since at lower rates it would split entries in two. |

A third run had a calm host, the product's own pace and 25 seconds of each setting. It had a clean audit, and its whole p99 was 23.3 ms.

| Setting | Frames; batches of calls, for each order | Loops' µs an order | Median; p99 of a usual second, ms |
|---|---|---|---|
| Timers first, as they were | 0.150; 0.066 | 123.5 ± 0.7 | 13.0; 20.1 |
| **Timers last** | 0.150; 0.058 | 121.3 ± 0.5 | 12.8; 18.7 |
| Also [answers between two groups' seals](turns-timed-by-commits-between.patch) | 0.152; 0.056 | 122.8 ± 0.5 | 12.6; 18.1 |
| Also each group's entry sent as it is sealed | 0.218; 0.055 | 126.2 ± 0.7 | 12.2; 18.6 |

Timers last is the only change that gained both time and CPU, probably because a turn's calls now join the batch that leaves at its end. The other two lie on the line again.

Moving timers first broke two tests. A timeout must not fire before the loop has read what arrived in time, which Netty had ensured by taking due timers right after the sockets. The loop now takes them there, and runs them later.

## A hot group

One group was offered 15,000 orders a second on 32 cores. It settled 10,500 on a starved host, and about 13,300 in that run's calm seconds. Its clients and fenced calls were on a helper.
Its own loop spent 80% on handlers, rows and entries, of which compression was 10, and 9% on third parties' sockets. So moving both would give about 16,000.
Those sockets [must stay with the primary](../effects/straight-path.md), since a view could end between a helper's last check and its write.

## Calls and requests

They take 31 µs, and their profile is flat. No step that could go takes more than about 0.5 µs: a task for each reply, a check of the primary's contact for each request, answers that have left the cache by their commit, and a look at the socket before each shared write.
The largest is the kernel's bare acknowledgements on the peers' links, which carry frames one way only, at 1.3 µs. None was tried.

## Wrong guesses

- That half of the loops' time was fixed. It had been, with turns of 2 ms.
- That frames were small. With 40% fewer, the loops cost the same: the replication loop then woke twice as often, and half of the turns did not gather in time, since a slow host's seals end up to 3 ms apart.
- That more loops would ride out a withheld core. Four seconds hint at it under the worst starvation, and they cost an eighth more all the time.
- That a quarter of the size would do for a first trial. With twelve settings to compile, five nodes on twelve cores never caught up.
