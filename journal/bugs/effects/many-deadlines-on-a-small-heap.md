# Many deadlines at once still cause refusals on a small heap

Status: open.

**Found by** the script of [the earlier bug](many-deadlines-stop-a-group.md), which a model ran again on an overloaded machine. It failed once, with 17 s of 429 against its limit of 15 s.

**How it shows.** 72,000 of 108,000 calls on disk pass one deadline. Commands get 429 until the checkpoints have caught up, and then go on. The first guess was the machine alone. But the control refused nothing under the same load, and neither did a larger heap.

These are single runs, with the deadline moved to after the backlog was built. Each pair of rows ran at the same time, with a load average of 85 to 140 on 32 cores.

| Build | Heap | Compiler | Longest refusal | CPU of three nodes' urgent store threads |
|---|---|---|---|---|
| `b3d71c79` | 300 MB | The quick one only | 14 s | 70 s |
| 3ce59fdab | 300 MB | The same | 15 s | 98 s |
| 2c6d3515a | 300 MB | Both | 12 s | 95 s |
| 2c6d3515a | 4 GB | Both | None | 8 s |

So it is no regression. The older build also spent time in its other store thread: its primary had 588 samples in the two, against 655.

**Cause.** Not traced further than `Applier.checkpoint`, which has 83% of that thread's samples. The heap sets how much one checkpoint may change, and by reading, a small one visits the same pages in many checkpoints.

**What to do.** Use the default heap. It has no test that is expected to fail.
