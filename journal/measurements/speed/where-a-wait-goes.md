# Where an order's wait goes

Status: latest.

## The question

[The held rate seemed to be a matter of pace](the-peak-at-level-7.md): a busy loop sleeps for up to 2 ms between turns, and seals every 5.
Would a quicker pace bring the p99 wait under 25 ms? **In one run it did not.** The median fell by a quarter, for about 9% more of the loops' CPU. The pace stays as it was.

## The run

It was `testing/ablate` with the headline set-up, at 33,000 orders a second on 32 groups and 16 quiet cores, with a clean audit. Each setting had seven seconds.
The data was in a memory file system, because the disk was full, and each sync was stretched to 2 ms. So a real disk's tail is missing.
The knobs are in the commit "Try shorter turns, early acknowledgements and outcomes in slices". No fault or overload was run with them.

## The hops

Times are in ms. Those of the nodes are means of five nodes' percentiles, and the load's lag is of the whole run. Percentiles do not add up exactly.

| Hop | Median | p99 | Floor, estimated |
|---|---|---|---|
| The load's lag behind its schedule | 1.0 | 2.5 | 0 |
| From the read of a request to its handler | 2.2 | 7.3 | 0 |
| A turn's handlers and seals, which overlap the rows beside them | 1.0 | 4.5 | 0.1 |
| From the seal to the commit | 8.4 | 15.3 | 3.2 |
| Within that: from a log batch's first byte until it is durable | 4.0 | 6.6 | |
| **The whole wait** | **13.4** | **31.4** | **3.5** |

A busy log is always syncing, so an entry waits for half a sync on average, and then for its own. That makes 3 ms of the commit's 8.4. We take the rest for the turns at the backup and the primary.
The time in the clients' sockets, the collector's pauses, checkpoints and the hottest group were not timed apart.

## What each change gains

| Setting | Loops' µs an order | Seal to commit | Median wait | p99 of a usual second |
|---|---|---|---|---|
| As it is | 215 ± 7 | 8.4 | 13.4 | 31.4 |
| Reordered: acknowledgements leave before handlers, and calls start last | 222 ± 6 | 7.6 | 12.8 | 27.3 |
| Turns of 1 ms | 231 ± 7 | 6.9 | 12.2 | 28.5 |
| Turns of 0.5 ms | 227 ± 9 | 6.3 | 12.3 | 27.3 |
| A seal every 3 ms | 226 ± 8 | 8.4 | 13.1 | 26.9 |
| Reordered, with turns of 1 ms | 229 ± 8 | 6.6 | 11.8 | 28.7 |
| The same, with outcomes in slices between the seals | 220 ± 8 | 6.4 | 11.8 | 27.4 |
| The same, with turns and slices of 0.6 ms | 231 ± 8 | 5.7 | 11.1 | 26.2 |
| The same, with a seal every 3.5 ms | 236 ± 8 | 5.5 | 9.9 | 26.4 |

No difference in CPU is over two standard errors. Single seconds' p99 ranged from 22 to 80 ms, so seven of them cannot order the settings by it.

## The wrong guess, and what to try next

We expected the tail to fall with the median. But whatever the pace, loops spent 1% of their working time in turns of over 7 to 16 ms, and a request passes through four turns.
Slicing the outcomes did not shorten those turns, so something else makes them: waits for a processor, the collector, or the beat's reads and writes. They were [traced later](../../decisions/load/the-tail-and-the-pace.md).
