# What the loops do outside handlers

Status: latest.

## The question

[An earlier build](where-the-time-goes.md) spent half of its loops' time on work that did not grow with the orders. Turns have since become three times as long. What is still paid by the turn, the entry or the frame, and how often?

## The steps

Both runs are of `36eef7fa3` at 80,000 orders a second on 32 cores, with clean audits. The times are from a profile on a middling host, where the loops took 141 µs an order; a calm one gives 112.
The counts are from [counters](../../decisions/load/turns-timed-by-commits.patch) in another run, on a starved host, whose turns lasted 8.9 ms where 7 were asked for. So a calm host has up to a quarter more of each step that is paid by the turn, and each costs that much less.

| Step | For each order | µs an order | µs each |
|---|---|---|---|
| **The replication loop** | | **20.0** | |
| Sleeps; nudges of other threads | 0.034; 0.048 | 1.9; 0.5 | 55; 10 |
| Turns, outside the rows below | 0.032 | 1.1 | 35 |
| Frames written: the kernel, TLS, the rest | 0.113 | 2.2, 1.4, 1.2 | 42 |
| Frames read: the kernel, TLS, the rest | 0.113 | 2.0, 2.2, 1.4 | 50 |
| Prepares encoded | 0.34 | 0.6 | 1.7 |
| Prepares taken by backups, and votes passed on | 0.34; 0.42 | 4.3 | About 11; 1 |
| Syncs noticed, and votes made | 0.018; 0.42 | 1.2 | 3 a vote |
| **The primaries' turns** | 0.028 | **12.5** | |
| Sleeps | 0.029 | 2.1 | 72 |
| Netty and the loop | | 2.0 | |
| Seals, without compression; each makes one entry | 0.086 | 3.5 | 41 |
| Hand-offs to the replication loop; slices | 0.027; 0.076 | Within the above; 0.2 | |
| Votes counted, and the visits of queues that follow | 0.42; 1.3 | 1.8 | |
| Their own syncs noticed | 0.018 | 0.5 | |
| Ticks of groups, a third of which are primaries; ticks of queues | 0.056; 0.12 | 2.1 | 90 a primary's |
| Reports, ten a second | | 0.8 | |
| **Calls** | 6.25 | **21.8** | 3.5 |
| Starting them, in turns of one group | 0.062 turns | 2.9 | |
| Writing them: HTTP, TLS, the kernel | 0.082 batches | 4.8, 1.6, 2.3 | |
| Reading replies: HTTP; TLS and the kernel, with the requests' | 0.085 reads | 3.5; 3.2 | |
| Judging them | | 3.6 | |
| Fences and reports of closed calls | 0.009, in 0.003 requests | 0.5 | |
| **Clients** | 1.25 | **9.3** | |
| Parsing and routing; making answers; writing them | | 5.0; 1.7; 2.6 | |
| **Handlers, rows and compression** | | **75** | |

| Also counted | For each order |
|---|---|
| Rounds, whose echoes are a fifth of the votes | 0.021 |
| Rounds that a read asks for, or commit notices of their own | Under 0.001. Every turn has an entry that does both. |
| Chunks appended to the log | 0.10 |
| Reads and writes of TLS sockets | 0.20 and 0.25 |
| TLS records, each way | 0.5 |
| Readings of the clock by engines | 23, which take 1.3 µs in all |

## What it means

**A sixth of the loops' time is paid by the turn, and no longer half.** [The trial of paces](../../decisions/load/a-loop-for-replication.md#the-pace) says so too: turns of 10 ms for 7 saved 3 µs, so all that a turn of 7 ms brings, its entries, frames and cold code included, is about 10.
Replication's own turns add 5 by the same sum, and what follows each sync about 3. Endless turns would leave 95 µs of 112.

The rest of the table is paid by the call, the request or the byte. Frames carry 2.9 KB an order, and at 92 µs each they are already large: their fixed part is under half.

## At 1,000 orders a second

These are single runs on twelve cores, after 90 s of warm-up, with data in memory and clean audits. They were eight minutes apart, on a machine that other work kept busy, and more so during the first. So they only raise a doubt.

| Build | Five nodes' cores | Of which loops | Median; p99, ms |
|---|---|---|---|
| With timers last | 6.0 | 4.2 | 7.6; 14 |
| `b3d71c79` | 4.5 | 2.9 | 12.1; 20 |

The aims are 1.6 cores and 5 ms. At this cost a node's primaries leave the replication loop, which adds two changes of thread to each commit. That may be why the later build is dearer, and it was not traced.
