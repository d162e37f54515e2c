# What a nearly idle cluster costs

Status: superseded by [Sleeping groups](../../decisions/replication/sleeping-groups.md).

## The problem

Five nodes took 1.8 to 2.0 cores at 10 orders a second, against an aim of 0.4. The profile was flat, and the cost was in waking threads: a
wake-up, with the cold caches that follow it, takes 100 to 200 µs on these machines.

## What each change gains

`bin/larkfield bench --rate 10 --sync-delay 2ms` on one 8-core virtual machine, whose speed varied by two. Each row is a single run and includes the
rows above it. Trust the wake-ups a second, which are summed over five nodes.

| | Loops' wake-ups | Their cores | Log writer's wake-ups | Its cores | Control loop's wake-ups | Its cores |
|---|---|---|---|---|---|---|
| Before | 2,950 | 0.60 | 1,940 | 0.22 | 880 | 0.19 |
| All groups on one loop | 2,370 | 0.44 | 2,090 | 0.18 | 880 | 0.16 |
| Ticks by group, lazy seals every 50 ms, no round for a commit | 1,620 | 0.33 | 1,570 | 0.16 | 890 | 0.15 |
| The engine says when it needs ticks, the control loop rests, [cheaper syncs](log-writer-cost.md) | 1,140 | 0.19 | 1,610 | 0.10 | 480 | 0.08 |
| Idle groups log their clocks together; the new store too | 1,170 | 0.28 | 1,610 | 0.15 | 550 | 0.12 |

The first three rows followed a warm-up of 25 to 40 s, and the later ones 200 s, so their cores also gain from compiled code.

| Change | Why it is safe |
|---|---|
| A backup is ticked every 100 ms | A lost node, an announced hand-over or any message but a prepare wakes it at once |
| A commit gets no round of its own | Backups learn of it within 250 ms. Only the commit of a view's first entry is urgent, and it keeps its round. |
| An outcome waits up to 50 ms for its seal | A client that waits for it makes it prompt. An effect that follows another leaves about 20 ms later than before. |
| The control loop ticks with its heartbeats | Its timer is never later than the first peer's timeout, and a closed connection or urgent news wakes it. A late sync or late ticks bring back the 10 ms. |

The last row ran while the machine was slower by half, and shows no gain. The old and the new code then ran in turn there, after 180 to 200 s of warm-up:

| Five nodes | 10 a second: cores | 1,000 a second: cores | Median wait, ms |
|---|---|---|---|
| Before | 1.38 | 3.73 | 6.2 |
| After | 0.96 | 2.55 | 4.8 |
| After, in an earlier run | 0.61 | 2.40 | 4.8 |

The median meets its aim. The aims of 0.4 and 1.6 cores are not met. Of the 0.61, the compilers had 0.09, the JVM's own timers 0.06 and the lab's
fault injector 0.02. Each node still syncs about 70 times a second: once for each order, about four times for its outcomes, and up to 20 times for its
peers' durable positions. On 18 cores of a larger machine, 1,000 orders a second took 2.0 cores at a median of 4.7 ms.

## Wrong guesses

- Ticks looked cheap, since an idle one does nothing. Touching 64 cold groups 70 times a second was a quarter of the loops' cost.
- The resting control loop first went back to quick ticks only once the node counted as starved. Sparse samples underrate a periodic stall, so it
  hovered at the limit, and a script of a starved cluster failed. It now does so at a quarter of the limit.
- Lazy seals every 10 ms instead of 50 showed no clear cost at 1,000 orders a second: 1.34 cores of loops, between runs of 1.43 and 1.21.
  The 50 ms is there for lower rates.

## Not tried

Lazy seals and heartbeats at multiples of the wall clock were [tried later](../../decisions/replication/sleeping-groups.md), and saved 4%. Reading services' answers only every 10 ms might save 0.2 cores at 1,000 orders a second, but would slow every destination whose rate is bound by
its concurrency. Sending promptly to only two backups would save syncs, but a commit would wait for the slowest of three disks and not the third of five.
