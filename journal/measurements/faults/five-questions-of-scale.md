# Five questions of scale

Status: latest.

One machine cannot answer these. Its nodes share one disk, one page cache and 32 cores, and the peak alone fills those cores.
Each question gets the smallest set of 8-core machines that can answer it. [The scripts](../../../testing/machines/README.md) were [rehearsed](../checks/rehearsing-separate-machines.md) first.

| Row | Question | Machines |
|---|---|---|
| `cheap-disks` | Do five nodes carry the peak when each has its own disk of 125 MB/s and 3,000 operations a second? | 9 |
| `week` | Do five nodes with more data than memory take 40,000 orders a second with two of them down? | 9 |
| `lost-site`, `lost-small-site` | Does a standby's take-over take the same few minutes at 4 and at 20 million orders, and repeat no call? | 16 |
| `real-peak` | Do 15 nodes in three zones carry the peak with the archive on, through the loss and rebuilding of a zone? | 26 |
| `five`, `ten` | Do ten nodes take 1.8 times what five take, with even keys? | 14; 19 |

## What ran

Two sets of machines ran the rows side by side, for about 500 core-hours. The first had `8e38f251`. The second had the mends below and turns of 5 ms, and [the manual](../../../docs/performance.md#separate-machines) gives its figures. Every audit was clean.

**The hosts withheld up to 4.6 of a machine's 8 cores,** and differently for each machine and minute. The first set was much worse: its control, at 10,000 orders a second, had a p99 of 86 ms. We ran 79 machines at once, and cannot tell how much of that was our own doing. The second set had no control, so only the runs of `five` on the same machines compare builds.

| Row | First set | Second set |
|---|---|---|
| `cheap-disks`: a usual p99; refused before the kill, after it, after the return | 157 ms; 0, 7,078, 0 | 46 ms; 0, 0, 18,944 |
| `week`: settled with two nodes down, of 40,000 | 25,700; then 30,700 with a fifth of the customers | All, with a larger heap and the filter |
| `lost-small-site`: whole, calls released, commands lost | 50 s, 71 s, 161 ms | 47 s, 57 s, 54 ms |
| `lost-site` | 65 s, 96 s, 458 ms | Not run |
| `five`: the highest step taken whole | 60,000. On other machines 80,000, and there 100,000 with the mend. | 120,000; 130,000 |
| `ten` | 160,000 | 240,000 |
| `real-peak` | 0.027% refused, all after the wiped zone returned | Not run |

## The answers

- **Cheap disks carry the peak, but not a return.** A node writes 110 MB/s, so a returning one gains almost nothing on the log. The refusals of the second run came from one of the other four, which also fed it.
- **The week is carried at a fifth, but not at a p99 of 50 ms.** No run held 140 million orders.
- **A take-over takes one to two minutes.** Five times the orders took a third longer, so it is not quite the same at any size.
- **Fifteen nodes lose a zone without a refusal, but do not rebuild it without some.** Its last 3 minutes also showed the price of calls that wait for the archive: the bucket's machine lost 4.5 cores, and 5 million effects waited, while commands were still answered.
- **Ten nodes take 1.85 to 2 times what five take.** Steps of 15 s are short, and waits passed 2 s in some that count as whole.

## What the runs showed

| Seen | Outcome |
|---|---|
| A node that was short of cores refused for 45 s, and gave no group away | [Mended](../../decisions/cluster/full-by-lateness.md) |
| With key maps 30% over their room, most led groups had none | Mended: those groups keep a filter |
| A snapshot was taken twice; a standby's first checkpoints went two at a time | Mended |
| A lag of 2,496 s, and an object that "is missing" | Both false: [the lag](../../bugs/restore/returning-primary-reports-a-false-lag.md), [the object](../../bugs/restore/overlapping-prunings-report-a-missing-object.md) |
| One late sync moves all of a node's groups; a returning node on a cheap disk | Open, and in the known issues |

## Wrong guesses

- We took stolen time for invisible to the balancer. It was visible, but a node with four of six loops could never report more than 67%.
- We took the returning node for stalled. Its disk was at its cap throughout.
- **We scaled the week wrongly twice.** First the customers were not scaled, and then the indexes of open files, which do not shrink. So the first two runs tested a store that was 30 to 50% over its room. The third, with 1,640 MB, was to reach 98% and reached 110%. The heap and the code changed together, so the filter's own gain is not measured.
