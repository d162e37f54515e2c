# Figures from before 2.0.0

Status: superseded by [the table for 2.0.0](where-the-time-goes.md#the-release).

The manual gave these until the release. "This version" means the builds up to `540a699e`. [The manual](../../../docs/performance.md) has the current figures.

## The headline

    bin/larkfield bench --rate 80000 --duration 300 --preload --sync-delay 2ms --retention 60s --read-back-every 1000 --app plain --third-party --tls

That is an ordinary jar with typed records, TLS everywhere, and payment and courier as third parties. Five nodes, the services and the load share 32 cores of an AMD EPYC
virtual machine on a shared host, whose speed varies. It needs about 35 GB of free disk. These runs are of `4a67a696`, in turn with the previous release. Every audit was clean.

| Build | Refused | Wait: p50; p99; longest | Dispatch p99 | CPU an order |
|---|---|---|---|---|
| Target | None | p99 25 ms | 100 ms | 0.65 of `b3d71c79` |
| `4a67a696` | None | 15.0; 29.2; 152 ms | 71 ms | 187 µs |
| | None | 14.7; 25.2; 298 ms | 66 ms | 178 µs |
| | None | 14.6; 26.9; 98 ms | 67 ms | 177 µs |
| `b3d71c79` | 1% | 25; 1,607; 8,163 ms | 1,373 ms | 245 µs |
| | None | 20; 72; 448 ms | 164 ms | 226 µs |
| | None | 19; 64; 1,608 ms | 137 ms | 218 µs |

The medians of CPU give 0.79. An order sends about 735 bytes to each backup, and a node takes 5.5 GB of memory. An order allocates about 32 KB and writes 6.9 KB to the five disks, against targets of 25 and 6.2.

Three runs of 60 s of `540a699e`, which has one later change to admission, were worse. On a calm host one refused nothing, with a p99 of 169 ms. On a starved one, another refused 17%, and the third was cut off at 200 s.

The next are single runs on other machines of that kind, of builds from just before. They were not preloaded, and kept records for 20 s. All were audited and clean, except where a row says otherwise.

| Run | Target | Result |
|---|---|---|
| 120,000 a second for 40 s, on a quick host | None refused | None refused, with a p99 of 38 ms |
| 45,000 a second for 20 s, with an earlier build | A median of 10 ms | Held, with a median wait of 8.3 ms and a p99 of 13 |
| The peak, while the host withholds about 4 of the cores or more | | [A p99 of about 1.4 s, and refusals](../../../docs/known-issues.md): 16% when it withheld up to 13 |

These faults struck at the peak, on a calm host. None refused anything, except the last.

| Fault | Target | Longest wait |
|---|---|---|
| A kill | 600 ms | 324 to 385 ms |
| A pause; its end | 600; 250 ms | 565 to 590; 188 ms |
| A slow disk | 250 ms | 167 ms |
| Two nodes return together | 1 s; caught up in 10 s | 868 ms; caught up in 13 and 15 s |
| Disks of 125 MB/s all stall for 500 ms; give 62 MB/s for 10 s | Normal 2 s later | 557; 206 ms, and normal 2 s later. The machine's disk filled before the audit. |
| Most groups need their third member's snapshot | Serving in 5 s, at 60 s of retention | 8.6 s, with 0.001% refused. The last snapshot arrived after 2.3 s. |

A rolling restart at the peak has run only on a host that withheld up to five cores, where it refused requests and had waits of 1.8 s. It was stopped before its audit.

With a message for each order, at 20,000 a second, three runs in turn took 1.02 times the CPU of `b3d71c79`. Their p99 round trip was 25 ms, against 41 to 55.
At feature level 7, the archive in a folder took 0.97 to 1.11 times the CPU, with a dispatch p99 of 133 to 177 ms. The targets are 1.1 and 250.

## Separate machines

These are runs of the headline's set-up on machines of 8 cores, 2 ms apart, with clean audits. Most are single runs, and all are of builds up to feature level 7. The machines' hosts were shared, their speed varied, and their traffic went through tunnels that use their cores.

![Orders a second and waits on five machines at the peak, while a node is killed at second 55 and started again at 65](../faults/kill-and-return.svg)

| Load | Target | Measured |
|---|---|---|
| The peak on five machines, three runs | p99 50 ms | 55 to 124 ms in a usual second, and none refused through a kill and a return |
| Their longest wait at the kill | 600 ms | 453, 504 and 676 ms. The plot shows the first. |
| At the return | 250 ms | 334 to 387 ms |
| The same on hosts that were a third slower | None refused | Up to 6% refused, with waits of up to 15 s |
| The longest wait at a pause; a slow disk | 600 ms; 250 ms | 0.64 s; 1.6 s |
| The most that five settle | 160,000 with none refused | About 110,000, in an overload |
| Five are destroyed at the peak, and 14.8 million orders restored from a bucket | Serving in 5 minutes; 1 s of commands lost | 151 s, with no trial, so a take-over reads twice as much; 89 ms. Releasing their calls took another minute. |
| The peak on 15 machines in three zones for 30 minutes, with the archive in a bucket and 100 million orders retained | p99 50 ms; none refused | 97 ms, or about 55 in a usual second; none refused |
| Its longest wait when a zone is lost; stays down; is rebuilt from empty disks | 1 s; whole in 20 minutes | 0.63 s; 1.7 s; 2.3 s. With 71 million orders, it was whole in 3 minutes. |
| Twenty machines | 3.2 times what five do | None refused at 160,000 orders a second, 0.75% at 240,000. About 300,000 settle at most. |
| Growth from five machines to 15, at the peak on slow hosts | p99 100 ms | 342 ms in a usual second, and 1.3% refused. It took 113 s. |
| 320 nodes with half a core each, at the peak | None refused through a zone's loss | 3.5% refused before it, and 14 to 23% after |
| Three regions, 30 to 70 ms apart, with a preferred one, at 100 orders a second | 40 ms; a lost region costs 2 s | A median of 36 to 44 ms; 0.85 s |

## Other loads

These are single runs, mostly on 16 cores or fewer. Those of one group, histories, lists and joins are of this version, and the others of earlier builds.

| Load | Target | Measured |
|---|---|---|
| A service allows half of what is offered, with slow 429s | 1.3 times its limit | 1.13 |
| Every call takes 2 s, at the peak on 32 cores | Held | All settle on a calm host, with a p99 of 130 ms |
| Five nodes at 10 and at 1,000 orders a second | 0.4 and 1.6 cores | 0.93 and 2.5. This version took 4.4 at 1,000, in its second minute and beside a listing of a million keys. |
| One group alone; one key alone | 15,000 orders a second each | About 13,500 on 32 cores, in an overload; 9,300 |
| 1,024 groups against 64: idle CPU; a take-over | 1.5 times each | 1.18; 2.3 |
| A worker in Node.js, on one core | 5,000 commands a second | 15,000, and 900 at one key |
| A timer set and cancelled for each order, with 2.5 million waiting | 1.15 times the CPU | 1.8, or about 1.3 after allowing for the host's speed; 1.24 with none waiting |
| 500,000 timers due at once | 50,000 a second | 158,000, none early |
| A history; a listed state, for each order | 1.25; 1.5 times the CPU | 1.24; 1.31 times, on a primary alone. Neither has run at the peak. |
| The first page of a list of a million keys; a history | 200; 50 ms | 85 to 101 ms, but 863 the first time; 13 to 45 ms |
| A jar that joins its outcomes | Cheaper than a handler for each | 1.04 times, on a primary alone |
| Messages to one key | 10,000 a second | 12,000 |
| One reader of the feed, at 20,000 orders a second | Within 1 s | 0.54 s at most, for 9 µs of the nodes' CPU an order. Its first copy of 840,000 orders took 25 to 44 s, and about doubled the p99 wait. |

## Fault scenarios

These runs of the scenarios (`testing/chaos.md`, in the source tree) were at full size and the default rates: 5,000 orders a second, 10,000 for `in-doubt`, 15,000 for `outage` and 1,000 for `cold-drain`. Each is one run, in which nodes, services and load
shared some cores of an AMD EPYC. Each run that reached its audit passed it.

| Scenario | Claim | Measured | Cores | Commit |
|---|---|---|---|---|
| `zone-loss` | No wait over 1 s | 4.1 s for the first zone, and 0.6 s for the others | 22 | `643e9550` |
| `overload` | Admitted commands take 50 ms at p99 | 57 ms | 32 | Just before `92d5a2d9` |
| `long-outage` | p99 under 50 ms, apart from the kills | 73 ms, at 24,000 orders a second on 32 groups, with the outage cut to 40 s | 16 | Just before `f4b0cee1` |
| `away` | Whole within 10 s, and nothing is refused | 31 s; 77,513 refused | 8 | `643e9550` |
| `grow` | p99 under 50 ms | 2.9 s | 8 | `643e9550` |

In `zone-loss`, nodes were still compiling their code, which took over 40% of their processor time. Eight cores did not
hold the rate of `away` even before its first fault.

| Met every claim | Cores | Commit |
|---|---|---|
| `in-doubt`: 200,000 accepted effects closed in 1.9 s, and their handlers had run after 7.7 s. New orders waited up to 6.8 s. | 32 | `92d5a2d9` |
| `rolling-restart`, with a longest wait of 125 ms | 16 | `1e3bde37` |
| `slow-disk`, with a longest wait of 96 ms | 16 | Just before `0925e651` |
| `outage` | 32 | `9d972c9c` |
| `starved-node`, in 2.1 s; `failover`, with a longest wait of 444 ms | 16 | Just before `5227a686` |
| `kill-two` | 22 | `643e9550` |
| `one-way`; `random` | 8 | `643e9550` |
| `pause-primary`, `unfenced-service`, `empty-disk`, `old-disk`, `damaged-disk` and `full-disk`, in turn on one cluster | 8 | `7b86665e` |
| `rate-limited`; `slow-providers`, with a p99 of 23 ms; `split` | 8 | `e06e492f` |
| `power-cut`; `cold-drain` | 8 | `abe9e2fa`, with checkpoints at nice 5 |

Heaps were capped at 2 GB in the last three rows. `slow-providers` ran on nodes that earlier scenarios had warmed.

## Not measured on this version

The tuned application with no fault, a long outage at peak, more data than memory, more than 20 machines, and the peers (`testing/peers` in the source tree).
Timers, messages and the feed have run at the peak only on an overloaded machine, where the feed's reader never caught up.
