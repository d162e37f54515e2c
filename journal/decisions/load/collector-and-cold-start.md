# The collector, and a cold start

Status: in force.

Semel should run on any JDK 25, and Oracle's has no Shenandoah. A node had also crashed once with that collector and a 1 GB heap.
And a cold node's compilers take a core for tens of seconds. All figures are from single runs. Waits are in ms, and CPU in µs an order.

## The collector

**Shenandoah stays, because only it held the peak. A JDK without it gets G1.** "Run nodes on ZGC" and "Run nodes on G1" are the losers.

| | Shenandoah | G1 | ZGC | Parallel |
|---|---|---|---|---|
| Five nodes at 80,000 a second, 32 cores: p99 / p99.9 | **22.7 / 31.9** | 34.0 / 50.9 | 63.7 / 93.2, on a busy host | |
| Their CPU | 179 | 180 | 210 | |
| Offered 130,000: settled | | 126,400 | 99,800 | |
| One node at 12,000 a second, 8 slow cores: p99 / p99.9 | 15.8 / 28.1 | 20.0 / 34.8 | 30.1 / 60.0 | 18.4 / 34.0 |
| Its CPU | 178 | 181 | 187 | 165 |
| One node with every service failing, 10,000 a second: p99 / p99.9 | | 85 / 205 | 90 / 158 | |
| Its CPU | | 155 | 212 | |
| The same with a 1 GB heap: p99 / p99.9; CPU | | 19 / 30; 147 | 40 / 73; 184 | |
| Compilers' CPU in a cold start of three nodes, in seconds, two builds | 93; 81 | 54; 61 | 56 to 59 | 49 |

- **G1** pauses for 10 to 30 ms every 2 to 3 s at 45,000 to 50,000 orders a second, and for 50 ms while a backlog grows. What survives is the work
  in flight, so a goal of 15 ms only made the young generation small: two pauses of 15 ms every second. In the backlog that goal kept pauses under 25 ms, and the waits were no better.
- **ZGC** had no huge pages, since Linux gives shared memory none by default. With them, the one node took 174 µs, at a p99 of 20.0.
- **Parallel** is the cheapest, but collects the old generation in one pause, which on a full heap may outlast the heartbeats. It was not run further.

With Shenandoah and 1 GB heaps, five nodes passed `chaos --scenario outage`, whose backlog is two million effects. The collector took 50 µs an order,
and 16 of the run's 70 view changes were not counted as hand-overs. That run had no control with the default heap.

No node passed 5 GB resident with the default heap, or 1.8 GB with a heap of 1 GB. The crash was not seen again, and its cause is still unknown.
Low rates were compared only in the cold starts.

## The cold start

Three nodes on 8 slow cores were offered 2,000 orders a second from the first moment, for about 20 s. **Nothing won, so nothing changed.**

| Tried | Compilers' CPU, s | p99 | Against | |
|---|---|---|---|---|
| The AOT cache, with ZGC | 62 | 1,896 | 59 and 56; 1,185 and 2,014 | With G1 it cut the compilers to 37 s from 54, in a run that other work disturbed |
| One optimising compiler, not three | 44 | 95 | 54; 275 | Five nodes climbing to 45,000 a second recovered after 30 s, not 19 |
| Compilers at low priority | 55 | 713 | 61; 1,562 | Five such nodes were still compiling at full rate: 81 µs an order and a p99 of 1.3 s, against 13 µs and 19 ms just after, on a host that had grown quieter |
| Less inlining | 31 | 145 | 54; 275 | The loops took 36 s of CPU, not 26 |
| No uncommon traps | 49 | 262 | 54; 275 | |
| Less profiling while the compiler is behind | 62 | 497 | 54; 275 | |

The baselines differ because admission changed between the builds, and the collector between the rows.

**The rehearsal stayed**, until [a later review](../design/fewer-mechanisms.md). At 30 orders a second, the longest first wait was 69 and 62 ms with it, 110 and 70 without, and 61 and 54 with the AOT cache in its place.
The cache is 48 to 63 MB, needs a cluster under load to train it, and is void after any change of JDK or release, which is when nodes restart. That is much for 8 ms.

The wrong guess was that the cache would save the compiling. In JDK 25 it holds classes and profiles, and no code.

## Generations went

The crash came back. Five separate nodes took 80,000 orders a second through a payment outage of five minutes. Half a minute into the drain, two of them
died within six seconds, on Temurin 25.0.3. Each had a SIGSEGV in `ShenandoahMark::mark_loop_work`, one marking the young generation and one the old, on a
reference into the middle of a byte array. [Adoptium's issue 1386](https://github.com/adoptium/adoptium-support/issues/1386) reports crashes of the generational
mode on JDK 25. We did not prove that ours is the same bug. A collector that may corrupt the heap cannot be the default, whatever it gains.

Without generations the same outage crashed no node. A healthy run cost about the same: 208 µs against 205. But every cycle now marks half a million open
effects, and two threads fell behind 1.5 GB a second of allocation: one node had 19 degenerated or full collections in the drain. So it has four threads.
That was probably the wrong cause. A [check from outside](../../measurements/checks/second-outside-check.md) then found that ended views kept their effects in memory, and that run had many hand-overs.

Both runs kept orders for 60 s, so the backlog outlived its records, and extending their lifetimes took a fifth of a node's CPU. With the default
retention that work starts only after an hour.
