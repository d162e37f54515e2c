# Measuring against Aeron Cluster and PostgreSQL

Status: latest.

## The problem

A ratio to a peer means something only if the peer does the same job and is tuned as its own users would
tune it. [bench/peers](../../../testing/peers/README.md) has the method and the current figures.

## Choices

- **The peers serve Semel's HTTP API and run Larkfield's own handlers.** The load, sender and audit are then
  the same code, and a difference is in replication and storage. It also gives Aeron a JSON parser,
  where its users would choose a binary encoding.
- **What is left out favours the peer**: no snapshots, checkpoints, expiry or fail-over.
- **The sync floor is a preloaded `fdatasync`**, since neither peer has a hook for it.

## Tuning

These ran on a shared machine under a load average of 35 to 160, so only large differences count.

| Run | p50 / p99 wait, ms | CPU an order, µs |
|---|---|---|
| PostgreSQL at 15,000/s, 8 partitions, each waiting for its commit | 27.5 / 70 | 544 |
| The same, committing every 3 ms with results held for a quorum barrier | 14.2 / 39 | 828 |
| Aeron at 25,000/s, five clusters, 250 µs sleeps, 1 ms batches | 12.2 / 60 | 531 |
| Aeron at 40,000/s, five clusters, 500 µs sleeps, 2 ms batches | 14.1 / 50 | 332 |
| Aeron at 40,000/s, three clusters | stalled for 3 s; cause not found | 409 |

A ramp on a separate machine agreed about PostgreSQL. Waiting for each commit, with 24 partitions, its p99 was
26 ms already at 5,000/s; with the barrier it stayed under 25 ms up to 15,000/s. The barrier is the default.

Profiles found two costs of my own making. PostgreSQL's application wrote some effect bodies twice, and Aeron's
service spent 27% of its time looking up records, in what were then 1,024 small indexes a group and are now 64.
Neither change was timed alone.

## The first search

One 32-core machine, commit `e616a11`, in turn, 12 s after a warm-up of 24 s. Offered orders a second, with
the p99 wait in ms; bold was held.

| System | Runs |
|---|---|
| Semel | **31,000** (19.9), 39,000 (27.6), 49,000 (39.3) |
| Aeron, one cluster | **21,000** (10.3), **25,000** (20.5), 30,000 (136) |
| Aeron, five clusters | **18,000** (12.7), **22,000** (13.4), 27,000 (31.2) |
| PostgreSQL | **12,000** (24.8), 14,000 (28.6), 17,000 (43.5) |

So 1.2 times Aeron and 2.6 times PostgreSQL, against targets of 2 and 4. The host took 122 CPU-seconds from
Semel's run at 39,000, which also had a view change, and at most 4 from the others.

## Wrong guesses after the first search

- I expected five Aeron clusters to beat one, since a cluster's service is a single thread. One held as much,
  with a lower median and about half the CPU.
- Short stalls set every held rate here, not CPU: no system used more than 15 cores at a rate in the table.
  PostgreSQL's come every five or six seconds, which fits collector pauses in my application process rather
  than the database. That is not proven, and without them it might hold 17,000, making the ratio 1.8.
- Under overload both peers had stretches of several seconds in which almost nothing settled. In one, PostgreSQL's
  primary was nearly idle. Five copies share one disk, so I suspect its write-back; I did not confirm it. The
  rates at saturation are therefore lower bounds.
- Not tried: other collectors for the peers at the held rates, a compressed Aeron log, Aeron as a bare log of
  decisions, and preallocated log files for either peer.

## Giving the peers the same chances

Semel then gained much from a concurrent collector and from a load that no longer stalled the disk, so the
first search no longer compared like with like. The peers got generational Shenandoah and 12 GB heaps, and
the changes below. These are single runs of 12 s on 32-core machines whose host had other tenants; "lost" is
the CPU-seconds that it took. Several things changed at once, so no row isolates one, the collector included.

| Aeron, every member running the handlers | Offered | p50 / p99, ms | µs an order | Lost |
|---|---|---|---|---|
| One cluster, 8 loops, 1 ms batches | 36,000 | 435 / 1,180; 31,700 settled | 336 | 3 |
| Five clusters, 2 ms batches, not compressed | 50,000 | 270 / 4,379 | 355 | 117 |
| The same, compressed | 50,000 | 559 / 5,505 | 337 | 127 |
| The same, 4 loops for 3 | 70,000 | 3,738 / 10,682; 34,800 settled | 376 | 101 |
| Three clusters, 2 ms batches | 50,000 | 20.7 / 206 | 328 | 65 |
| Three clusters, all loops on one 3 ms beat | 45,000 | 9.5 / 34.4 | 339 | 5 |

One cluster is bound by its service thread, which was at 99% on four members. More clusters mean more logs to
sync: the disk took 26,000 to 32,000 writes a second, against 12,000 for one cluster. Compression cut 188 MB/s
to 142, and did not show in the waits.

Both limits go if the leader runs the handlers and the log carries what they decided, as Semel's does. That is
not how Aeron Cluster is meant to be used, and a new leader would have to deal with state that ran ahead of the
log, but it is the strongest opponent and so the default. With one cluster, 12 loops and the 3 ms beat, in runs
of 8 s, it held 50,000 (9.3 / 21.8 ms, 225 µs, 53 lost) and settled 64,400 of 65,000 (203 / 2,433 ms, 67 lost).
In the second, two followers used a third of the others' CPU, so they probably fell out of the log; the run does
not check that. Four earlier runs, with two clusters or a two-thread driver among them, gave no figure: an empty
message was packed wrongly, which ended the followers.

| PostgreSQL, tables in memory, 256 MB segments | Offered | p50 / p99, ms | µs an order | Lost |
|---|---|---|---|---|
| 12 partitions, 6 loops, log files growing | 24,000 | 1,471 / 5,108 | 702 | 56 |
| The same, 2 GB of log written beforehand | 24,000 | 29.8 / 101 | 698 | 29 |
| 16 partitions, 8 loops, log files growing | 36,000 | 1,776 / 3,496; 20,300 settled | 690 | 58 |
| 8 partitions, 4 loops, 2 GB beforehand | **17,000** | 13.7 / 18.9 | 660 | 7 |
| 12 partitions, 4 loops, every 4 ms, 3 GB beforehand | 21,000 | 15.4 / 25.1 | 692 | 11 |

The last row's settings became the default, with 4 GB. The stalls every five seconds are gone, though I do not
know whether the collector or the tables' write-back made them. The five logs take 500 MB/s at 21,000.

## The second search

Commit `34c8d6b`, in turn, 30 s a run:

| System | Offered orders/s | Held | p50 / p99 wait, ms | CPU an order, µs | CPU-seconds lost |
|---|---|---|---|---|---|
| Semel | 80,000 | no: 46,600 settled | 942 / 12,034 | 343 | 308 |
| | 70,000 | no | 16.3 / 87.7 | 268 | 44 |
| | 61,000 | no | 11.3 / 30.4 | 290 | 7 |
| Aeron 1.49.3 | 50,000 | no | 8.3 / 92.4 | 214 | 7 |
| | 44,000 | yes | 7.6 / 15.2 | 225 | 3 |
| | 44,000 | yes | 7.4 / 11.6 | 211 | 1 |
| PostgreSQL 18 | 20,000 | no | 15.7 / 76.7 | 699 | 61 |
| | 17,000 | yes | 14.2 / 19.6 | 714 | 1 |
| | 17,000 | yes | 14.0 / 19.3 | 679 | 1 |

Aeron's held rate rose from 25,000 to 44,000 and PostgreSQL's from 12,000 to
17,000. Semel held none of 80,000, 70,000 and 61,000 there, so neither target is shown. Were its held rate
80,000, the ratios would be at most 1.8 and 4.7.

- The plan was three runs at each held rate and one at saturation. Time allowed two, and none.
- Semel was not offered less than 61,000. Its run at 80,000 lost 308 CPU-seconds to the host and made 23
  hand-overs. With a warm-up of only 18 s and 16 lost, it settled 77,100 of 90,000.
- Both peers can probably do better. Aeron's p99 at 50,000 was under 25 ms in 23 of 30 seconds, and it used
  only 11 cores. PostgreSQL's worst second at 20,000 was its last, about when its written log ran out.
- Not tried: spinning threads, other collectors, or a smaller outbox row.

## The third search

Aeron with decisions on two clusters had held 52,000 in a trial, so it ran that way. Offered orders a second in the order run, with the
p99 wait in ms and the CPU-seconds that the host took; bold was held.

| Machine | System | Runs |
|---|---|---|
| Family 25 | Semel | 75,000 (4,178; 345), 58,000 (25.1; 4), **51,000** (21.0; 8), 70,000 (3,942; 266), 60,000 (99.7; 35), 55,000 (26.8; 5), **51,000** (17.2; 2), **51,000** (17.9; 2) |
| | Aeron | 58,000 (3,566; 1,076), 47,000 (27.9; 101), **42,000** (14.1; 5), 55,000 (32.9; 180), **48,000** (23.2; 112), **51,000** (17.7; 33), **51,000** (17.1; 41), **51,000** (17.7; 11) |
| | PostgreSQL | 20,000 (854; 593), **16,000** (21.8; 25), **18,000** (20.0; 8), 21,000 (670; 288), **19,000** (24.3; 107), 20,000 (267; 58), 19,000 (197; 13), **19,000** (19.2; 2) |
| Family 26 | Semel | 112,200 (108), 100,500 (153), 95,100 (94.6) |
| | Aeron | **91,700** (21.0), 113,300 (229), 101,900 (45.1) |
| | PostgreSQL | 29,700 (25.2), **24,400** (16.2), **26,900** (24.3) |

The second machine's search was stopped after three rounds, because [the machine was slowing down](holding-the-peak.md#one-machine-at-two-speeds).

### Why twice Aeron is out of reach

The target was set against Aeron's usual design, in which every member runs every command. That held 25,000, and missed
45,000 with three clusters. The peer as it now stands is Semel's own design on Aeron's log: the leader decides, entries are
compressed and sealed on a beat, and the handlers, HTTP server and sender are Semel's code.

So the two differ mainly in replication and the store. In [Semel's profile](figures-of-1.0.0.md#where-an-orders-cpu-goes), sockets, HTTP,
handlers and compression are 44% of the CPU, and the peer pays for the same. Checkpoints and the store are another 32%, which it is spared.
To hold twice as much on the same cores, Semel would have to do all that is not shared for next to nothing. We kept the stronger
peer all the same, since it is what a good team would build.

## With 2.0.0

One run of 30 s for each rate, at `cab49b7d`, with `--aeron-shards 2`. [The manual](../../../docs/performance.md#against-other-systems) has the table. The rates were fixed beforehand, so no system's highest held rate was found: both held 55,000, and neither 85,000.

The host withheld 3 to 640 core-seconds of a round. In the worst round PostgreSQL refused 2% of 22,000, Aeron had a p99 of 40 ms at 70,000, and Semel's run was cut off by our time limit before its audit.

Semel now takes 5 to 25% less CPU than Aeron up to 100,000. At 130,000 its checkpoints fell behind on the one disk, and it settled less than it had at 100,000. Aeron, which has no store, settled 126,500. **That overload should cost no goodput, and was not traced.**
