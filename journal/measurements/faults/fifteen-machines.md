# Fifteen machines in three zones

Status: superseded by [Runs at full size on separate machines](at-full-size.md).

## The question

Five nodes at the peak take nearly all of one 32-core machine. So only separate machines can say whether 15 nodes in three zones carry the peak through the loss of a zone and its rebuilding from empty disks, and how much more they take.

## One audited run, without the archive

Build `35164017`, the headline's set-up, 15 nodes of 8 cores about 2 ms apart, four machines for the services and three for the load. It ran for 245 s and was not preloaded. The audit of 27 million orders was clean, and no request was refused.
Traffic went through tunnels that use the machines' cores, and some hosts withheld a third of their cores or more. One zone's five nodes were frozen, killed 10 s later, and started on empty disks 15 s after that.

| Orders a second | State | A usual second's median and p99 wait, ms | Longest wait, ms | µs an order |
|---|---|---|---|---|
| 80,000 | No fault | 21; 50 | 180 | 290 |
| 80,000 | The zone falls silent | 30; 77 | 791 | |
| 80,000 | It stays down | 27; 64 | 139 | 260 |
| 80,000 | It is rebuilt, and the minute after | 22; 44 | 1,327 | |
| 120,000 | 25 s | 25; 55 | 197 | 240 |
| 160,000 | 25 s | 28; 65 | 239 | 220 |
| 200,000 | 25 s | 33; 110 | 1,360 | 206 |

Every group was whole 23 s after the empty nodes started, with about 8 million orders stored. **The rebuilding cost a longer wait than the loss,** in ten seconds that had 86 view changes. That was not traced.
At 200,000, seven seconds had a p99 of over 250 ms, while no machine was over 75% busy. The busiest group then gets about 8,100 orders a second, and one group alone has taken 8,800, so that is the likely limit.
The median wait at the peak is 21 ms on machines that are more than half idle, which agrees with [where a wait goes](../speed/where-a-wait-goes.md).

## What failed

- **A run with the archive in a bucket.** Our SeaweedFS stored only on its first server, which had room for 2 GB, and then answered 500. We did not find out why. Effects waited, as they should, and no node halted while 37 million gathered.
  The same loss of a zone then cost waits of 1.6 s, and nodes answered up to 17,000 requests a second with 429 while it was rebuilt. The audit could not finish, so these figures do not count.
- **Growth from five nodes to fifteen** was started, but its results were lost with the machines.

## Not run

Thirty minutes with 100 million orders and the archive; twenty nodes; 320 nodes.
