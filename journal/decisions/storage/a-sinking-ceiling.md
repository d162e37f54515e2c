# Checkpoints yield up to a ceiling that sinks

Status: in force.

## The problem

On a host that withheld cores, the headline [refused orders for want of room](../../bugs/storage/checkpoints-fall-behind-on-a-starved-host.md), with 80 GB of disk free.
There were two suspects: the writers' low priority, and [their yielding to a late log](even-checkpoints.md).

## The trace

Throwaway counters gave, for each two seconds, where the writers' time went. Busy threads took the cores: at a quarter of the peak with a quarter of the heap, and then at the peak with 24 of them on a host that also withheld up to 9 cores.

| One node at the peak, in one run | The log's syncs were late for | The writers slept in their trickle for | A round took | Most log unflushed, where 1,152 MB stops commands |
|---|---|---|---|---|
| As it was | 7 to 45% of the time | 70 to 95% of theirs, but for spurts | 8 to 10 s | 809 MB |
| With the yielding switched off | 5 to 30% | 55% | 4.2 to 4.9 s | 390 MB |
| The same, while they had low priority | 5 to 20% | 25 to 45% | 5.2 to 6.1 s | 503 MB |

At the quarter, with syncs late for a tenth of the time, they slept for 95% and a round took 14 s. **So it was a regression, and the yielding caused it.** The priority costs a little: two threads are then nearly always busy.
Neither run reached the limit, because admission refused first: so many busy threads leave too little for the peak itself.

Three things were wrong.

- **The wrong signal.** Tolerance of lateness followed the unflushed log, which halves at the end of each round. The share then fell from 1 to an eighth within two seconds, with 180 MB still to write.
- **No way back.** Lateness that is not their doing never ends, so the backlog stayed wherever the tolerance matched it. That was by design at 2 to 2.6 of the 3 at which commands stop.
- **A rate is not reached.** A starved writer wrote as little as a quarter to a half of its limit. The old model knew nothing of that, nor of single turns.

## What was built

| Part | |
|---|---|
| The signal | The log that no turn has written yet. It has no steps. |
| A ceiling | Tolerance rises from 5% at the usual backlog to over 100% at the ceiling. Above it, the rate rises until the writers no longer sleep. |
| It sinks | From 365 MB to 192 within 15 s, for as long as the backlog is above the usual, and it rises again afterwards. A short spell gets the whole allowance. A lasting one gives it back, at a fifth more of the disk than keeping up takes. |
| A level catch-up | A large backlog is written no faster than the usual one would be, 60 MB/s, until it meets the ceiling. That fits beside the peak's log on a disk of 125. In the model, the log was late for 18% of the two seconds after a slow spell without this, and for 4% with it. |
| Standing aside | While the log is 100 ms behind, they write 1 MB/s, and the ceiling rises ahead of their backlog, to 480 MB at most. They have 12 s of that, and earn it back only while the backlog is small. See below. |
| Borrowing | While they stand aside, the ceiling may rise by 288 MB more, if twice that is unused of the memory for lagging members. That part of the backlog does not count towards its limits, so the heap's bound is the same. |
| Priority | They get the normal one from 192 MB unwritten. It used to come at 960 MB unflushed, or after 8 s. |
| Slack | Three tenths of the unflushed log count towards the limit, where half did. Only a crash brings that log back into memory, and the rest of the heap is empty then. |

A model of the peak with single turns compared the laws, before the level catch-up and the standing aside were added. Figures are the most MB unflushed, in the first 40 s of the starvation and after that. Commands stopped at 1,208 and now stop at 2,013.

| Syncs late; share of the rate reached | Old law | A fixed ceiling of 384 MB | One of 288 MB | Sinking, with no tolerance below it | **Sinking** |
|---|---|---|---|---|---|
| 10%; all | 810, 816 | 816, 786 | 708, 702 | 1,008, 798 | 726, 612 |
| 40%; 0.4 | 1,038, 1,038 | 1,212, 1,206 | 1,068, 1,074 | 876, 816 | 780, 762 |
| 90%; all | 1,194, 1,170 | 1,530, 1,464 | 1,170, 1,104 | 1,068, 792 | 1,008, 756 |
| 90%; 0.4 | **1,350, 1,344** | 1,458, 1,464 | 1,104, 1,104 | 894, 834 | 786, 762 |
| A disk of 75 MB/s for 5 s: the log is late for | 9% | 12% | 18% | 7% | 14% |
| One of 62 MB/s for 10 s | 31% | 40% | 48% | 46% | 48% |

The old law's worst row is what the failed runs showed, 1.3 to 1.5 GB. The fourth column was built first. It yields best, but 7% of lateness sent it all the way to the ceiling, which `WriteRateTest` refused.

**The sinking ceiling alone broke slow disks.** On five real nodes with capped disks, a noisy minute had sunk it. When the disks then fell to half speed, the checkpoints did not yield at all: they took a third of the disk, and commits waited for over a second.
That trace also showed how the two troubles differ. A starved log is late for 5 to 45% of the time, by tens of milliseconds. One that lacks disk is late all the time, and hundreds of milliseconds behind. Standing aside answers only the second.

With the sinking ceiling, the peak under 24 busy threads had at most 256 MB unwritten and 691 MB unflushed on any node, against 354 and 809. That is 44% of the limit of the time, where it was 70%. Admission still refused a fifth of that run's orders, for want of processors.

## On capped disks

The peak ran on five disks of 125 MB/s, once for each build. Calm seconds had a median of 12.5 ms and a p99 of 18 to 22. A stall of all disks for 500 ms cost 537 ms, refused nothing, and was over in the next second.

| All disks at 62 MB/s for 10 s, where the log alone needs 61 | |
|---|---|
| Without borrowing | For 6 s the p99 was 133 to 185 ms. Then the backlog met its ceiling, and waits rose to 1.7 s. About 38,000 orders were given up. |
| **With it** | None refused. The p99 was 129 to 193 ms and the longest wait 206. The first whole second afterwards had a p99 of 31, and the next 24. |

**Neither run has an audit.** The lab's own processes died 27 and 14 s after the spell, because the machine's own disk of 24 GB was full, as their logs say. We had guessed at memory. So the end of the second run's catch-up was not seen, and only the model says that it stays under the limit.
On a disk that is slower than the log alone, commits wait whatever the checkpoints do.

## Not built

| Option | Why not |
|---|---|
| Yield only to time that a sync spends on the disk | Linux counts a thread's wait for a processor, but not time that the host withholds. That also delays the disk's own threads in the host. |
| Free the log several times in a long round | It would halve the unflushed log when rounds are long, for more flushes of RocksDB. With rounds of under 7 s it is not needed. |

## The price

- At the peak, a disk that is only enough for the log is left to it for 10 s, or for 6 while a member lags far. After that, commits wait and commands are refused.
- The law has four parts where it had two, and more constants.
- After a crash in the worst state, a boot reads up to 2.5 GB of log, where it was 1.5.

**Tests.** `WriteRateTest` and `CheckpointWritersTest`. The simulator has no trickle, so it sees only the limits.
