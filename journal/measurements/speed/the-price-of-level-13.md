# What the fixes of level 13 cost at the peak

Status: latest.

The headline for 60 s, not preloaded, three times in turn with `c083cef6f`, on a 32-core machine that ran nothing else. The build was `17845e631`. It lacks the last fixes to timers' records, queued names and the share of connections. Every audit was clean, and nothing was refused.

| Build | Cores' seconds withheld | µs an order | Of them in loops | p99 wait, ms |
|---|---|---|---|---|
| `c083cef6f` | 27; 4; 19 | 189; 168; 182 | 139; 128; 141 | 86; 114; 164 |
| `17845e631` | 24; 21; 103 | 183; 184; 187 | 142; 142; 145 | 106; 116; 102 |

The ratio of the medians is 1.01, inside the release's range. The loops' time was higher in each pair, by 3, 14 and 4 µs, so a cost of about 2% is likely. Neither build held 25 ms, even on a calm host.

## Five minutes, with a pace of 5 ms

An earlier build, `59a658ac`, ran the whole headline in turn with `b3d71c79` on a slow disk. It refused 0.5, 5.2 and 0.7% against 0.2, 1.9 and 0.02%, with p99 waits of 328, 1,340 and 797 ms against 848, 1,465 and 521. An order took 172, 204 and 177 µs against 222, 250 and 215. Three more runs refused 2.4 to 3.9%. That pace was not excluded as the cause, and so was not kept.
