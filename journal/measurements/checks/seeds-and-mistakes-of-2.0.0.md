# The seeds and planted mistakes of 2.0.0

Status: latest.

The aim was 50,000 new seeds on the final commit, and every planted mistake caught. **The first was missed:** 31,100 new seeds ran, of which 3,900 on the last commit of the table. Three failed. All 207 mistakes were caught. A model ran these checks, on a machine that other tests shared.

## New seeds

| Commit | First seeds of the ranges | Seeds | Failed |
|---|---|---:|---:|
| `c083cef6f` | 4000001 | 5,000 | 0 |
| `81e66c6b3` | 4007001, 4100001 | 5,600 | 1 |
| `cab49b7da` | 4011001, 4101601 | 6,000 | 1 |
| `4693fa0c4` | 4103601 | 1,000 | 0 |
| `2415d44a7` | 4015001 | 2,000 | 0 |
| `9e68d04a8` | 4017001, 4104601 | 4,000 | 0 |
| `74137de7b` | 4019001 | 3,600 | 0 |
| `6464ada90` | 4022601, 4106601 | 3,900 | 1 |

Seeds 4,005,001 to 4,007,000 are not counted. The machine ran out of memory, and their batch ended with no result.

| Seed | Rule | Cause | State |
|---|---|---|---|
| 4009681 | A restored cluster settles | **Product, a stall.** An alarm outlasted its restore. Tracing it showed [a wrong answer](../../bugs/restore/effect-takes-anothers-outcome-after-an-alarm.md) that the simulator misses. | Fixed in `4693fa0c4`. Its run of `Disasters` passes with the fix, and so do 700 others. |
| 4013375 | Progress with a connected majority | **Product, a stall.** [A primary with a wrong clock and a cut link keeps a deadline waiting](../../bugs/applications/primary-with-a-wrong-clock-keeps-its-group.md). | Open |
| 4024137 | A restore is refused only for what the archive lacks | **Check.** A take-over gave up after three trials, as the manual says that it may. The old cluster left a gap in two, and pruned a stream in the third. [`GapWatch`](../../bugs/testing/operator-does-not-stop-the-old-nodes.md) knows only gaps. | Open. It should also see a pruning in the storage's objects. |

No check was changed.

## What a seed costs

The profile is flat. Reading each store back takes 12%, the standby 12%, the archive's cipher 9% and the queue of events 4%. The first two are checks, and the third is shipped code, so nothing was changed.

The JIT compiler matters more. Each figure is one run.

| Run | Core-seconds for a seed |
|---|---:|
| 16 seeds | 11 |
| The same with `-XX:TieredStopAtLevel=1` | 7.4 |
| 192 seeds, profiled | 5.0 |
| 800 seeds | 2.6 |
| 800 others, with `-XX:+UseTransparentHugePages -XX:+UseCompactObjectHeaders` | 2.4 |
| 2,000 seeds, with those options | 1.6 to 2.2 |

So sweep in long batches. 50,000 seeds take about 25 core-hours. `-Xmx5g` is enough for 14 threads.

## Planted mistakes

`testing/mistakes/run` now builds once, compiles only the files that a patch changes, and tries several at once. Twelve seeds or a script for each of 205 patches took 19 minutes on 14 shared cores.

| Caught by | Mistakes |
|---|---:|
| One of seeds 1 to 12 | 123 |
| One of seeds 13 to 99 | 36 |
| A later seed, at most 584 | 18 |
| A script | 30 |

The search ran at `c083cef6f`. Beyond seed 12 it swapped each patch's classes into a warm JVM, and played only the kind of run that could show it. Each catch was then repeated as a whole seed in a new JVM.

All were tried again at `2415d44a7`, where seeds 1 to 600 are clean without a patch. The same seed or script caught each, but for 73b, which seed 80 caught in place of 64. They were not tried after that commit.

Seven were missed at first.

| Mistake | Missed by | Why | Now caught by |
|---|---|---|---|
| 42h | Its own script | That node led one idle group, so it sent none of the frames that hide a stalled loop. | A new script, whose node is a backup of busy groups |
| 60d | 240 runs with an archive | Not found. A new test also missed it while its archive counted as stalled, which holds all calls. | A new test, whose archive only lags |
| 95d | 48 runs of messages | Not found | A new test of the hybrid clock |
| 60f | 100 runs of `Disasters`, and 40 with an archive | Not found | `GateStateTest` |
| 24b, 24c | 340 main runs each | They have always been rare. | `OperatorTest` |
| 17b | 1,340 main runs | It needs a late call at a receiver that still has no clock. | `LeaseTest`. The patch changed a fake, and now makes the same mistake in the product. |

So no seed is known to catch those seven, and the simulator's faults were not mended for them. Mistakes 42j and 86h are new.

## Pinned seeds

The tests keep 37 seeds that once failed. Only one was tried with its bug put back: [that of a node which returns early](../../bugs/cluster/early-return-slows-healing.md), whose bug had no other test. It passed, so a script has taken over.

The others stay as ordinary seeds. The journal names a scripted test for most of their bugs, but no page names eight of the seeds, and [363703616028](../../bugs/testing/checks-ask-at-the-wrong-moment.md) has no script.
