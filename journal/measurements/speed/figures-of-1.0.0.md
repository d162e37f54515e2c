# The figures of release 1.0.0

Status: superseded by [What the peak costs at level 7, and what limits the held rate](the-peak-at-level-7.md).

This page is of release 1.0.0 and the commits just before it, against that release's targets.

![Orders and waits at peak on A, while one of five nodes is frozen for ten seconds](../faults/pause-at-peak.svg)

## Method

    bin/larkfield bench --rate N --duration 30 --sync-delay 2ms --retention 60s --read-back-every 100

All machines are AMD EPYC virtual machines on shared hosts. A, B and C have 32 cores and one disk, and run five nodes, the services, the
load and the audit.

| Machine | State | Code |
|---|---|---|
| A | Quiet | Before the last work on hand-overs and catching up |
| B | Family 25, with busy neighbours | The release, or one fix before it |
| C, quiet | Family 26, newly started | A few fixes before the release |
| C, slowed | An hour later, when [the same code cost 40% more CPU](holding-the-peak.md#one-machine-at-two-speeds) | The release |
| Separate | 8 cores each, with load and services on others. A round trip takes 2 ms, and the network pauses at times for up to 1.5 s. | A few fixes before the release |

Runs last 20 to 40 s, or 3 minutes on separate machines, and customers are not preloaded, unless it says otherwise. A single figure is
a single run. Every audit was clean.

## Targets on one machine

"Quiet" is C unless it says A. "Slowed" is the range of three runs, in which the peak all but fills the machine.

| Measure | Required | Quiet | Slowed | Met |
|---|---|---|---|---|
| The peak for 5 minutes, with `--preload` | Held | On A, held twice: p99 of 19 and 21 ms | 78,800 to 80,000 settle; p99 of 0.19 to 3.7 s | If quiet |
| The peak for 30 s | | Held: p99 of 15 ms | | |
| p99.9 wait at peak | 100 ms | 18 ms; on A, 29 and 38 over 5 minutes | 0.4 to 8.5 s | If quiet |
| The peak with `--tls` | | On A it settles; p99 of 34 ms | 67,000 to 79,900 settle; p99 of 0.2 to 4.1 s | |
| `--one-group` | 20,000 | Held: p99 of 14 ms | 15,700 to 20,000 settle; p99 of 2.5 to 2.8 s | If quiet |
| One key: `--customers 1` | 10,000 | On A, held: p99 of 9 ms | All settle; p99 of 31 to 43 ms | If quiet |
| CPU an order, all nodes | 150 µs | 176 µs at peak, 145 at 120,000 | 251 to 278 µs | No |
| Bytes an order to a backup | 700 | 568 | 534 to 554 | Yes |
| Memory a node | 6 GB | 5.3 GB | 5.5 to 5.6 GB | Yes |
| Log a node | 2 GB | 0.8 GB with a node down | 0.41 to 0.55 GB | Yes |
| Median wait at 1,000 a second | 5 ms | On A, 3.8 ms |  | Yes |
| Longest wait at peak, `--fault kill` | 1 s | 379 ms | 0.4 to 18 s | If quiet |
| The same, `pause` | 1 s | On A, 528 ms | 0.7 to 20 s | If quiet |
| The same, `slow` disk | 250 ms | 101 ms | 0.4 to 16 s | If quiet |
| The same, `stop`, a planned hand-over | 150 ms | 50, 59 and 240 ms; 254 to 352 when the restarted node takes its first group back | 0.8 to 20 s | No |
| Restart at peak until caught up, after 8 to 10 s down | 30 s | 3.7 to 5.8 s, in four runs | 7 to 30 s, in six | Yes |
| 200,000 effects in doubt | 3 s, none sent again | 2.4 s at 10,000 orders a second in one group | 4.5 to 5.1 s at peak | Not at peak |
| Against Aeron Cluster / PostgreSQL | 2 / 4 times | | On B, [1.0 / 2.7 times](../../../testing/peers/README.md) | No |

No effect in doubt was ever sent again. A node has 200,000 of them at peak only if every call takes 2 s, and the slowed machine then
refuses 31 to 40% of the orders.

Twice the peak is out of reach. Quiet, C settles 120,000 at a p99 of 25.3 ms. Offered 150,000, it settled 90,500 to 125,200 in three runs. A machine that is short of CPU does not
slow down gently: requests are refused and retried, and waits go to seconds.

## Targets on separate machines

| Measure | Required | Measured | Met |
|---|---|---|---|
| Five machines, for 30 minutes | Hold the peak | All settles and nothing is refused, but the p99 is 97 ms. For 3 minutes it was held. | No |
| The same with one down | Hold the peak | 79,800 settle, with 0.2% refused and a p99 of 635 ms | No |
| Twenty machines | Hold 3.2 times five | 99.8% of that settles, at a p99 of 151 ms | No |
| 320 nodes | Hold the peak | 79,500 settle, through faults, on 244 two-core machines and with earlier code. The p99 is 99 ms in calm seconds. | No |
| CPU an order | 150 µs | 136 µs in the run that held the peak, 217 in the long one | At best |
| p99 while five become ten, at 40,000 | 50 ms | 16.9, 17.7 and 18.4 ms over moves of 52 to 61 s. Their worst seconds had 31 to 963 ms. | Yes |
| Longest wait at peak: killed; slow disk; stopped | 1 s; 250 ms; 150 ms | 309, 502 and 63 ms in one run; 13.6 s, 268 and 200 ms in another, which was overloaded. At 40,000: 178, 189 and 48 ms. | No |
| Restart until caught up | 30 s at peak | 11 s after 10 s down, at 60,000; 45 s after 2 minutes, at 50,000 | Not shown |
| The same from an empty disk | 3 minutes at peak | 31 s at 50,000, with 60 s of retention | Not shown |

In the 30 minutes, with 9 million customers and 14 million orders retained, a node kept at most 402 MB of log and 8.4 GB on disk.

At peak on ten machines, after all had lost power, the last group served again in 13 to 16 s. A group that needs a snapshot to regain
its majority can be down for over 30 s.

## Against the baseline

The [first working version](baseline.md) and this one in turn, three runs each, at 30,000 orders a second on B.

| | Baseline | Now |
|---|---|---|
| Held | None | All |
| p99 wait | 127, 140, 16,048 ms | 15, 17, 18 ms |
| Median wait | 6.6, 6.7, 3,809 ms | 9.5, 9.7, 9.8 ms |
| CPU an order | 493, 539, 748 µs | 385, 387, 409 µs |
| Bytes an order to a backup | 2,623 to 2,629 | 599 to 606 |

The median is higher because work waits to be batched.

## Each way in

    bin/larkfield ways --rate N --duration 3

Median / p99 wait in ms, in one run at each rate on a slowed machine, a few changes before the release. Services answer at once, and these runs have no audit.

| Request | Way | 1,000 a second | 10,000 a second |
|---|---|---|---|
| Order | Java client | 4.3 / 5.7 | 7.1 / 9.4 |
| | HTTP/1.1 at the primary | 4.3 / 5.6 | 7.1 / 9.5 |
| | HTTP/1.1, forwarded | 4.7 / 6.1 | 8.2 / 10.8 |
| | HTTP/2, forwarded | 4.4 / 5.6 | 8.2 / 10.8 |
| Order with `?wait=settled` | Java client | 24.6 / 31.0 | 33.9 / 41.6 |
| Order of ten times the size | Java client | 4.4 / 6.7 | 8.5 / 13.4 |
| | HTTP/1.1, forwarded | 4.7 / 7.4 | 9.9 / 15.4 |
| Read | Java client | 0.7 / 1.1 | 2.6 / 4.1 |
| | HTTP/1.1, forwarded | 0.9 / 1.5 | 3.8 / 5.7 |
| | HTTP/2, forwarded | 0.8 / 1.3 | 3.1 / 5.0 |

## Where an order's CPU goes

    PROFILE_AFTER=200 testing/profile --rate 80000 --duration 300 --preload --sync-delay 2ms --retention 60s

One node at peak on A, where an order cost 213 µs:

| Part | Share | µs an order |
|---|---|---|
| Sockets and HTTP | 31% | 65 |
| Checkpoints, on all five replicas: decompressing, applying, writing the store | 18% | 37 |
| Commands, rows in memory and the outbox | 15% | 32 |
| Reading and compacting the store | 14% | 30 |
| Handlers and their JSON | 8% | 17 |
| Replication, the log and the rest | 7% | 14 |
| Compressing entries | 5% | 10 |
| Collector | 3% | 7 |

Alone in a process, the store takes 7 to 9 µs an order on each replica, a call 2.4 µs, and Larkfield's handlers 6 µs.
[The journal](holding-the-peak.md) has the designs that were tried.

Much of the cost does not depend on the rate: on A five nodes use about 4.5 cores at 1,000 orders a second, 17 at 80,000 and
18 at 100,000.

## Scaling

Separate machines, [one run each](separate-machines.md#the-latest-runs). They slowed by about a fifth between the runs of five and the others.

| Machines | Offered | Settled | Median wait | p99 wait | Held |
|---|---|---|---|---|---|
| 5 | 40,000 | All | 11 ms | 16 ms | Yes |
| 5 | 60,000 | All | 12 ms | 17 ms | No: a node was once taken for down |
| 5 | 80,000 | All | 13 ms | 20 ms | Yes |
| 5 | 100,000 | All | 13 ms | 29 ms | No |
| 10 | 100,000 | All | 17 ms | 47 ms | No |
| 10 | 120,000 | All | 15 ms | 29 ms | No |
| 10 | 160,000 | 159,900 | 16 ms | 104 ms | No |
| 20 | 256,000 | 255,400 | 22 ms | 151 ms | No |

What settles grows almost with the machines, and the tail grows with it: the slowest machine and the busiest group set it. An idle node
sends 7 KB a second to its peers, whether there are 5 or 320.
