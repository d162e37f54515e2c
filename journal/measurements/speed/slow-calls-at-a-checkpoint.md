# Slow calls at a checkpoint

Status: latest.

## The problem

With every call taking 2 s, the headline does not hold its peak. Three runs of each build were taken in turn on 32 cores, with 80,000 orders a second offered.

| | Settled a second | CPU an order, µs | Of that, the store's writers |
|---|---|---|---|
| f4311948 | 53,000; 59,400; 59,700 | 393; 364; 399 | 127; 111; 123 |
| With [one window](../../decisions/effects/one-window.md), no memory reserved for answers, and other changes of that time | 52,600; 54,700; 57,300 | 440; 433; 449 | 132; 122; 126 |

**Our wrong guess** was that the memory which calls reserved was the limit. But the writers take about 40 µs with the usual delays. A million calls were in flight, and no checkpoint left them
[in their tails](../../decisions/storage/recent-effects.md). Every replica unpacked them, packed them as pages, and deleted those pages seconds later. Two rules can cause that.

- The bound on what the tails unpack to took each row for as large as its whole tail, since rows can share a body. A few thousand small effects passed 32 MiB.
- Open effects in over two thirds of the tails were taken for a backlog. At peak a round comes about every 3 s, so calls of 2 s can reach that too.

## Options

Each is one run of small JVMs with no optimizing compiler, at the peak's rate for each of two groups. Only the ratios mean anything.

| | The writers' µs an order |
|---|---|
| As it was | 735 |
| No bounds at all, which lets a shared body fill the heap at the next checkpoint | 62 |
| **Where the cheap bound fails, open the tails and measure the rows. It is no backlog while half as many earlier effects have closed.** | 66 |

The two changes were not measured apart. A checkpoint that passed the old rules does the same work as before, apart from one count.

## Bounding the write, in place of predicting it

On five real nodes at 35,000 orders a second, that fix settled all orders, and the writers took 45 µs an order where 25 is usual. Measuring was 4.8% of the nodes' CPU, or 15 µs: slow calls always fail the cheap bound, so every replica opened nearly every tail.

The measure existed only to protect the next checkpoint's heap. That checkpoint already bounds the pages that it rewrites, and splits the work if they are too many. Recent effects now count towards that bound, and move into pages over
several writes if they must. So nothing is predicted, and no tail is opened. The limit on kept tails rose from 4 to 16 MiB, since by arithmetic the busiest group has 5 MB of them at peak.

| Not built | Why |
|---|---|
| Have each entry state what its effects unpack to | Older entries would still need the measure. |
| Keep a page open while its effects share a body | Reading one effect of such a page could unpack any number. |

At the peak, three runs of 30 s were taken in turn on 32 cores, with clean audits. The later build has many other changes too.

| | Settled a second | p99 wait, ms | CPU an order, µs | The writers | The collector |
|---|---|---|---|---|---|
| 8ebad482 | 73,000; 80,100; 79,800 | 1,990; 188; 186 | 295; 266; 265 | 55; 42; 41 | 36; 31; 30 |
| fff2a9ca | 73,200; 80,200; 80,300 | 2,940; 132; 130 | 320; 255; 258 | 52; 30; 31 | 50; 28; 29 |

The host withheld processor time from each first run, which refused 8% of its requests. So the first fix already settles the peak, and neither build holds it. The collector is now the largest cost that slow calls add.

A node of level 6 that is given such a row still moves it in one write. That matters only if thousands of slow calls share one large body that does not compress, during an upgrade.
It could exhaust that node's heap, so a group below level 7 still measures its rows.
