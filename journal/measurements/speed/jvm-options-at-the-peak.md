# The JVM's options at full size

Status: latest.

## The question

Do the collector's barriers, small pages, the limits on inlining or code that is never optimised cost the loops anything worth having? Those limits [were chosen for a quicker start](../../decisions/load/compiling-less.md).

## Five options in one cluster

Five nodes on 32 cores of a calm host took 70,000 orders a second in the headline's set-up, but with even keys and 65 groups, so that all had the same load. Each had other options. This is one run of 40 s after 50 s of warm-up, with a clean audit.

| Node | Its loops' cores, computing and in the kernel |
|---|---|
| As shipped | 1.53 + 0.17 |
| Methods are optimised eight times sooner | 1.54 + 0.20 |
| Huge pages for native memory (`glibc.malloc.hugetlb=1`), and allocation that prefetches twice as far | 1.54 + 0.18 |
| The JVM's own limits on inlining | 1.51 + 0.19 |
| G1, which has no barrier on loads, and a young generation | 1.49 + 0.19, with pauses of 21 to 28 ms |

**All lie within 2%, so nothing changed.**

## What else was looked at

| | |
|---|---|
| Huge pages | The heap and the code cache already lie wholly on them. Of 470 MB of other memory, 120 do. |
| The interpreter | 0.03% of the loops' samples at the peak. The second row above shows that no profiled code matters either. |
| Calls through interfaces that were not inlined | 2.4% of the loops, and no site has over 0.3% |
| The collector's slow paths, and its barriers on entering a method | 0.4% and 0.3% |
| Shenandoah's pacing, which we suspected of stalling the loops | It held up no thread in any cycle |
| A cycle | One each 5.8 s, of 88 ms: marking 35, unloading classes 15, moving 8, and updating references 16. Its pauses are under 0.4 ms. |

So each node collects for 1.5% of the time, and the seconds with the worst p99 had five times as much of that as the best. That figure includes the one node's G1. Only less garbage, or a larger heap, would make cycles rarer.
