# Checking the new data path and store under faults

Status: latest.

The loops, the outbox, the rows in memory, the store and the controllers were all replaced together. **No audit or outside check found a wrong
result. The simulator found one real bug, and several scenarios miss a time limit.** The checks and reviews here were made by models that had written none of the code.

## The simulator

| Seeds | Result |
|---|---|
| 4,008,401 to 4,018,000 | Clean |
| 5,000,001 to 5,051,000 | One hung, and one failed |
| The same, with both fixes | Clean |
| 6,000,001 to 6,051,000, on 02020fab | Clean |

**The hang was ours.** When a node gave up a loop, it took that loop's overhead off its estimate of the work. On a node that had gone idle the
estimate fell below zero, and the search for an even spread then never ended. That would have stopped a real node's heartbeats.

**The failure was the checker's.** In seed 5014310, a woken replica made a report for view 13 and then acknowledged entries of view 14, all in one turn.
The turn sent the second peer's frame first, so the report seemed to lack an acknowledged entry. A network may reorder them in the same way. The checker now
excuses that order only at one instant, and only for a lower view. Another model replayed the seed, and found that the old and new checkers fail the
same seeds under four planted mistakes. Sending reports at once would also have passed, but only to please a test.

All 36 planted mistakes were caught on f650b73b.

## From outside, on separate machines

Five nodes ran on 8-core machines, with the services and load on three more. In 580 s, one, two and all five nodes lost power. Others were paused, cut off
in one or both directions, slowed, and given empty and old disks. Beside the lab's audit, a client of the checker's own recorded about 170,000 or more
attempts a run. It caught all four doctored records.

| Commit | Seed | Orders a second | Orders audited | Both checks | Refused | Longest wait, but for the loss of all five |
|---|---:|---:|---:|---|---:|---|
| 7271dd42 | 580417 | 80,000 | 42.6 million | Clean | 6.1% | 11.2 s |
| f650b73b | 913377 | 40,000 | 22.2 million | Clean | 2.3% | 2.1 s |
| 14eacb3e | 264931 | 80,000 | 42.0 million | Clean | 7.6% | 8.2 s |
| 02020fab | 738152 | 80,000 | 43.2 million | Clean | 4.7% | 9.9 s |

At the peak these machines have no room for a fault. At half of it, the long waits came 10 to 22 s after a node's return; we did not trace them. In the third run
199,057 calls met an expired lease, against 6,585 in the first, and the backlog grew for a while. The host stole up to 11% of the time, and the cause is not known.
The audit's table of seconds prints a second before its late answers arrive, so only its report has the longest waits.

## From outside, with third parties

[The earlier check](checking-true-outcomes.md) passed on f650b73b (seed 998566, 15,524 commands) and on 02020fab (seed 592029, 18,104 commands).

On an overloaded machine it also saw three primaries in turn fall silent over one command that reads 80 large rows. Each missing row reruns the handler, and
a group ran its queued tasks without end, so its loop sent nothing between the runs. Queued tasks now run for 20 ms at a time. The case then passed, but on a less
busy machine, so the cure is not proved. The reruns remain.

## The lab's scenarios

Every audit was clean, and no limit was changed. **Four scenarios still miss a time limit on 32 cores.** The commit is 02020fab unless another is named.

| Scenario | On 32 cores, at its usual rate | On 8 slow cores, at a lower rate |
|---|---|---|
| `in-doubt` | **3.6, 3.7 and 3.8 s, for 3** | |
| `rolling-restart` | **173, 137 and 210 ms, for 150** | |
| `zone-loss` | **2,671 ms, for 1,000.** It passed before the rewrite, and the cause is not traced. | 6,357 ms |
| `slow-disk` | **307 ms, for 250;** 91 ms on another host, on 29af82ba | 1,196 ms |
| `kill-two`, `split`, `full-disk`, `outage` | Passed | Each missed a timed claim |
| `overload`, `grow`, `rate-limited` | Passed, on commits between 58bed16c and 7271dd42 | |
| `power-cut`, `pause-primary`, `unfenced-service`, `one-way`, `empty-disk`, `old-disk`, `damaged-disk`, `random` | | Passed |
| `cold-drain` | | Passed, at its usual rate |

The small machines had heaps of 1 to 2 GB. In `kill-two` the median wait there was half a second before any fault, so their times say little. The first run of `random` there
was cut short by our own limit of 500 s, and its seed then ran to the end. Sixteen short scenarios also passed one after another on one cluster.
`slow-providers`, `long-outage` and `away` ran only in their short forms.

## Changed tests

Another model judged each changed test. It restored checks of the store that the rewrite had dropped, and narrowed the simulator's excuse of a halt to the failure that it injected.
These remain weaker than before:

- `rolling-restart` waits until every node is ready, so it no longer stops one while another is cold. It now judges the returns too.
- `slow-disk` excuses balancing moves until the new detector fires, about 0.2 s later.
- The short scenarios run four to a cluster, so wear builds up over fewer of them.
