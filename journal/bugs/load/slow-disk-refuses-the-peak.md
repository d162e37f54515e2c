# On a slow disk, the peak is refused more than by the previous release

Status: open.

**Found by.** A model, timing `59a658ac` [in turn with `b3d71c79`](../../../docs/performance.md#the-headline) for five minutes, three times each.

**How it showed.** The host withheld almost no processor time from these runs, but the one disk that five nodes share had about 80 slow syncs a second.

| | `b3d71c79` | `59a658ac` |
|---|---|---|
| Refused | 0.2, 1.9, 0.02% | 0.5, 5.2, 0.7% |
| Median wait, ms | 38, 64, 34 | 20, 54, 24 |
| The most log on a node, MB | 794, 895, 847 | 2,248, 2,214, 2,382 |
| Seconds with checkpoints far behind | Not reported by that build | 9, 63, 16 |
| Hand-overs | 0, 26, 3 | 5, 26, 28 |

Three more runs of `ed64c870`, on a newly started machine and with no control, had as many slow syncs. They refused 3.5, 2.4 and 3.9%, with checkpoints far behind for 63, 42 and 44 s, and with 71, 51 and 34 hand-overs. Every audit was clean.

The tuned application at 130,000 a second [showed the same](../../measurements/speed/peers.md#with-200), and settled only 76,000.

**Cause.** Not traced. Checkpoints now yield to the log's syncs, which fits the shorter median and the longer log. On a disk that stays slow, their backlog then reaches its limit, and commands are refused. [An earlier form of this](../storage/checkpoints-fall-behind-on-a-starved-host.md) was mended for short cores.

**Not excluded.** That build also has turns of 5 ms, and [hand-overs by lateness](../../decisions/cluster/full-by-lateness.md). `4a67a696` has neither and refused nothing, but on another machine.

**Next.** Cap the disks just above what the load writes, and compare the two releases by their backlog and refusals. No test holds this bug.
