# Messages on a cold cluster

Status: latest.

One run of `bin/larkfield messages` at 10,000 a second on 8 groups had refused 46%, where `b3d71c79` settled all. Had messages become slower?
These runs took turns on 12 cores, for 15 s each after their warm-up. Every audit was clean.

| Warm-up | Build | Refused | Median / p99 wait, ms | Round trip p99, ms | µs an order | Of those, compiling |
|---|---|---|---|---|---|---|
| 30 s | `36eef7fa` | 16.7% | 212 / 2,460 | 983 | 1,139 | 431 |
| | `b3d71c79` | 2.7% | 52 / 2,329 | 757 | 949 | 292 |
| | `36eef7fa` | 6.2% | 115 / 2,249 | 869 | 984 | 339 |
| 70 s | `fd901559` | None | 12 / 50 | 69 | 833 | 77 |
| | `b3d71c79` | None | 22 / 91 | 147 | 744 | 65 |

**It was the cold start.** Five JVMs need over 30 s to compile on 12 cores, and both builds refuse until they have. The later build took some seconds longer to recover.
Once warm it halves the waits. It took 12% more CPU, which single runs cannot tell from noise.
