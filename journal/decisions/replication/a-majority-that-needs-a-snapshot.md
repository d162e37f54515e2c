# A majority that needs a snapshot

Status: in force.

## The problem

Two members of five are down, and a third returns from so long an absence that it needs a snapshot. The group [cannot commit meanwhile](../../bugs/replication/down-during-a-snapshot.md).
It should serve within 5 s, at the peak and with 60 s of retention. An old build had taken 33 s, and nothing had been timed since.

We paused one node for a minute at 80,000 orders a second, killed two others, and woke it. Nearly all 64 groups then needed a snapshot at once. The machine had 32 cores and one disk, and retention was 20 s.

| | Bytes | Until the first snapshot was taken | Until the last was | The host |
|---|---|---|---|---|
| Four snapshots at a time, on the checkpoints' four threads | About 1.4 GB | 0.9 s | 8.5 s | Calm |
| Twenty, on 16 threads of their own | About 1.5 GB, with 9 million customers | 1.6 s | 6.4 s | It withheld up to a quarter of the cores |
| The same, on a later build; nine groups needed none | 1.1 GB | 0.5 s | **2.3 s** | Calm |

Each is one run, and the audits were clean. In the last, the cluster took more than the offered orders from the third second on, and 0.001% were refused, against 1.3% in the first. Some clients still waited 8.6 s, while the backlog was worked off; that was not traced.

With four at a time, a snapshot of 20 MB took 250 ms at first and 700 ms at the end: each chunk waits for a turn of its source's loop, and the groups that already served had filled those loops.
More transfers hide that wait. The price is on a narrow link, where 64 groups that share it twenty at a time are down a fifth longer on average, though the last serves no later.

**The target itself was not run.** With 60 s of retention there are over twice the bytes, which would take about 5 s here, and 25 s on a disk of 125 MB/s. Only a member that votes before it has its rows could meet it at any size.

## A fourth design for that, not built

[Three](snapshot-window.md#acknowledging-before-the-snapshot-is-whole) [designs](../../measurements/faults/a-returning-node.md#acknowledging-before-the-snapshot-is-whole-a-third-time) failed because a later primary could not tell whether the start of a member's detached tail was on a majority of whole logs. This one makes the commit number say so.

1. The commit number keeps its meaning: a majority holds *everything* through it. Only it is sent, stored and checkpointed.
2. A member that awaits a snapshot keeps its old log, and beside it a tail that starts at the primary's commit number.
3. The primary alone has a second number, which counts tails too, and answers clients by it.
4. A report in a view change names the end of the tail. Any majority of reports then includes a whole log that reaches the tail's start, so the best log is at most two pieces.

No entry is ever on fewer than three disks, and two such members do no harm. We found no counter-example on paper. It was not built, for these reasons:

- **It buys about ten seconds at the peak.** Nobody can checkpoint meanwhile, so the whole members and the primary's pending state reach their limits at 60 MB of log a second. That would cover 60 s of retention on a fast disk, and not a day's.
- **It weakens the proof of a loss.** Replicas find a lost commit by comparing commit numbers, and these would not cover what clients were told.
- The archive, and so every call that waits for it, goes by the commit number too. So does the timeout for a view in which nothing commits.
- It needs a new record in the log, new messages, and a primary that knows its group's level before it has an engine.

The case is three faults in a group of five, since a member that has yet to catch up is still one. Waiting loses nothing.
