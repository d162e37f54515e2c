# A sawtooth at the peak

Status: latest. The pace of 5 ms is not in force: it was not excluded as the cause of refusals on a slow disk, so the pace is 7 ms.

## The question

The headline's good seconds have a p99 of 19 to 23 ms. But in six runs of 75 s on one quiet machine, the p99 climbed for 15 to 20 s, to between 100 and 500 ms, and then dropped at once.
In the three runs with no stolen time, the drops came at seconds 44 and 80, at 71, and at 45 and 79. Five-minute runs of `4a67a696` on another machine had a p99 of 25 to 29 ms, and that build made two of these three.
Is there something in Semel or the lab that grows until it is reset?

**The cause is not proven, and nothing was changed.** The likeliest is the disk beneath the virtual machine.

## One trace

No trace was taken on that machine. This one is from another, whose host withheld up to 15 cores, and whose disk nearly filled. It is the headline on `54961f9a`, for 130 s with a retention of 28 s.
It refused 20%, and its audit was clean. A throwaway script read, each second, the disk's counters, every thread's times, the collectors' logs and the checkpoints' backlog.

The disk had slow spells of 5 to 20 s, from seconds 43, 69, 112 and 156. The second began while all else was calm:

| Means of seconds | 61 to 67 | 69 to 73 | 74 to 76 |
|---|---|---|---|
| Wait: median; p99, ms | 14; 27 | 34; 175 | 1,312; 2,073 |
| **The device's flush; its write, ms** | 0.13; 0.22 | 2.1; 5.2 | 38; 88 |
| Written; discarded, MB/s | 628; 125 | 485; 52 | 129; 25 |
| Writes; flushes a second | 12,100; 3,300 | 4,800; 540 | 420; 26 |
| Slow syncs a second | 0 | 123 | 22 |
| Dirty pages, MB | 10 | 2 | 4 |
| The largest backlog of checkpoints, MB | 452, and falling | 353 | 437 |
| The loops' cores: computing; waiting for a processor | 9.2; 0.2 | 8.0; 0.1 | 6.1; 0.0 |
| Cores idle; withheld | 13.6; 0.4 | 17.5; 0.0 | 20.8; 0.0 |
| The nodes' collectors at work, ms | 158 | 115 | 162 |

So the device became 16 and then 300 times as slow while it was asked for less. The nodes' threads and the services' waited on it alike. That spell too climbed, and ended within a second or two.

A flush of 0.13 ms suggests that the host keeps writes in a cache of its own. Linux by default writes such pages back after 30 to 35 s, and slows a writer more and more as they pile up.
That would give both the period and the shape. But the host cannot be seen from inside, and these spells were 26 to 44 s apart, so its other guests may be the cause. The last spell also had discards of over 1 GB/s.

## The other suspects

| Suspect | Finding |
|---|---|
| The guest's write-back after 30 s | Dirty pages stayed under 16 MB from second 54. On the machine where we looked, they expire only after 600 s. |
| An old generation's cycle | The nodes have none. They collected every few seconds, with no degenerated or full cycle. |
| The load's collector, or its pacing | It ran every 10 to 12 s, and held up no thread. The nodes' collectors did hold threads up in this starved run. |
| Checkpoints that fall behind | The backlog fell until the spell began, and grew only in it. It then lengthens the trouble: above its ceiling, the writers hurry on a disk that is still slow. |
| Expiry and its discards | Buckets were 8 s wide here, and the spells kept their distance. Seconds with discards of 250 MB/s had a p99 of 19 ms. |
| Key maps, open indexes, the hot group | The loops computed less in the spell, and not more. These were not counted singly. |
| A third party's table of 3 million keys, which fills in about 36 s | **Our favourite, and wrong as far as this run shows.** It matched the drops of two runs, but not the third's. The two services took 0.2 to 0.3 cores each, before the spell and in it. |

## What would settle it

Neither of these was run.

- `testing/trace.py` on a machine that shows the sawtooth. If its column `f-ms` climbs with the p99 while `wr` does not, the disk is the cause.
- The same with the data in memory, or a plain program that writes and syncs 600 MB/s evenly.

Five nodes on one disk share each of its spells, so no majority can leave a slow member behind. A p99 from one machine is thus partly a measure of its host's disk.
