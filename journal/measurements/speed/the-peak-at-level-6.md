# What the peak costs after the rebuilt outbox, store and warm-up

Status: superseded by [What the peak costs at level 7, and what limits the held rate](the-peak-at-level-7.md).

## The figures

These are runs of the headline benchmark, in turn on one 32-core machine, for 40 s after the warm-up and not preloaded. Every audit was clean. CPU is in µs an order.

| Build | All | Loops | Store's writers | Compilers | Refused | p99 wait, s | Memory a node |
|---|---|---|---|---|---|---|---|
| `f4311948` | 288, 254, 244 | 191, 184, 178 | 47, 32, 31 | 24, 17, 15 | 5.4, 0.5, 0.8% | 1.5, 1.1, 1.1 | 5.4 to 5.8 GB |
| `d5ccf047` | 248, 249, 229 | 194, 197, 179 | 24, 23, 21 | 8, 9, 9 | 0.1, 7.5, 0.8% | 0.5, 1.4, 1.2 | 4.9 GB |
| `f4311948`, on another machine | 272, 276, 270 | 183, 191, 190 | 46, 36, 35 | 19, 22, 20 | 2.0, 4.6, 2.8% | 1.4, 1.5, 1.5 | 5.4 to 5.7 GB |
| `0d429310`, in turn with it | 259, 255, 268 | 198, 201, 203 | 26, 24, 28 | 11, 9, 12 | 1.2, 0, 3.3% | 2.0, 0.4, 1.6 | 4.9 GB |

The last row codes literals again. Its loops are 6% dearer than their control's, and its longest waits were 7.6, 0.8 and 13 s against 4.4 to 6.7.

The gain is all in [the store's writers](../../decisions/storage/hot-rows.md) and [the compilers](../../decisions/load/compiling-less.md). **The loops gained nothing,** although [binding](../../decisions/values/binding-for-less.md) and [compression](../../decisions/storage/no-dictionaries.md)
had gained 18% of a primary's time on one thread. Smaller units of compilation cost the loops about 4%. The rest is unexplained, and the host's making of calls in turns was never priced by itself.
These runs end before records expire, so they cannot show what [keeping fewer records](../../decisions/storage/kept-records.md) saves.

## The limit seems to be the disk

In five of the first six runs the median wait rose from 20 ms to over 80 within about ten seconds, around second 50, and then fell again. Two later calm runs also sampled the disk that the five nodes share.
It took 670 to 800 MB/s, or 9 KB an order. When the waits rose it was 99% busy and took less, 440 to 620 MB/s. That looks like a limit of the host's, but was not shown to be one.

Each replica writes an order's blocks twice: into the log, and then into the store's files. [A later trace](the-disk-at-the-peak.md) accounts for all the bytes, and tries the first idea below.

## What to try next

1. Let the store refer to blocks in the log's files, in place of copying them. That would nearly halve the bytes, and remove much of the writers' work.
2. A warm primary's order costs about 55 µs on one thread, and the loops of a cluster spend 180. Their profile is flat: no item but compression is over 5%. Price what a turn of one group costs, with fewer groups.
3. Price the calls in turns, and a run of five minutes.
