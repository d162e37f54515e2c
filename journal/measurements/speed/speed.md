# From 10,000 orders a second to 50,000, and why not 80,000

Status: superseded by [From settling the peak to holding it](holding-the-peak.md).

The baseline settled 50,000 orders a second at about 870 µs of CPU each, with waits of seconds. All runs here
are single ones of about 20 s, on 32-core virtual machines that other work often disturbed; where it did, that is
said. They guided choices. The 50,000 of the title was held on one quiet host; on another, three runs missed it. [Performance](../../../docs/performance.md) has the figures that count.

[The second round](holding-the-peak.md) overturned the choice of collector, and the beat and seal times.

## 1. The collector

ZGC used 2.7 of a node's 4.3 cores. A node keeps several seconds of traffic in memory: entries until they are
checkpointed, the primary's recent rows, and a checkpoint's rows until they are flushed. As objects that was
millions of them, all living just long enough to be traced and copied.

| Step, at 50,000 offered on a busy machine | CPU an order | Collector, cores a node |
|---|---|---|
| Baseline, ZGC | 868 µs | 2.8 |
| G1 | 502 µs | 2.0 |
| Entries compressed, rows packed into arrays (`ChangeTable`), batches paced by size | 336 µs | 0.6 |

Pages of packed rows were then made one G1 region large, so that they are never copied, and a checkpoint now
goes from those pages to RocksDB without making objects. We did not measure that step alone.

With that done, the collectors were compared again:

| Collector | Offered | p99 wait | CPU an order | Note |
|---|---|---|---|---|
| G1, fixed young size, no tenuring | 60,000 | 41 ms | 258 µs | Pauses of about 18 ms, one a second. Chosen. |
| ZGC | 60,000 | 19 s | 303 µs | Fell behind in the warm-up and never recovered |
| ZGC | 50,000 | 47 ms | 341 µs | Another machine. Its heap is shared memory, which had no huge pages there. |
| Shenandoah, generational | 60,000 | 97 ms | 308 µs | 20 to 38 ms in its last seconds |
| Shenandoah, generational | 70,000 | 20 s | 699 µs | The services stalled too, so this says little |
| Parallel | 80,000 | 350 ms | 244 µs | Before the pages above; G1 gave 355 ms and 235 µs in the same series |
| G1 with its own sizing | 80,000 | 11 s | 336 µs | The same series |

The wrong guess was that a pauseless collector must win a contest about the 99th percentile. It does while there
are cores to spare, and five nodes on one machine leave none.

## 2. Checkpoints came as bursts

Five nodes each ran three checkpoint threads flat out, at the same moment, beside 20 event loops. With one or two
threads at low priority, p99 at 50,000 went from 19.6 s to 228 ms on a machine that was losing 9 to 18% of its
time to its host. Checkpoints every second instead of every four were no better (295 against 287 µs, both
overloaded): more effects are caught open and written. We did not measure the interval against restart time.

## 3. System calls fill whatever time there is

Sockets were 19% of the CPU at 50,000 and 9% at 80,000, since a loop that keeps up wakes for every message. Loops
now keep a beat of 1 ms while traffic is dense, and a busy loop seals a batch every 3 ms. With the beat, system
time fell from 15% of the machine to 7%, and 75,000 of 80,000 orders settled against 49,000. The price is a median
wait of 10 ms under load, against 7. A quiet cluster does neither, and its median is 4 ms.

## 4. The lab was sometimes what was measured

In two runs services jumped to two cores each, the machine spent a quarter of its time in the kernel, and calls queued
for seconds. We blamed heaps that grew and shrank with huge pages on. With fixed, touched heaps it has not recurred.

## What is left

The profile is flat: no part is over an eighth. Code that costs 6 µs an order alone in a process costs three or four
times that here, which points to shared caches and cores rather than to instructions. At 80,000 the nodes, services and
load keep about 24 of the 32 virtual cores busy. The median is 11 ms, and on top of it come two collector pauses of 12
to 15 ms a second and a shared disk on which a bare sync has a p99 of 3 to 7 ms. That is a p99 of
about 50 ms.

Next, in order of expected gain:

1. Keep calls in flight in arrays too. They are probably most of what a pause still copies.
2. Keep small permanent rows in memory for longer. A customer's row usually misses RocksDB's cache, because every
   checkpoint makes new files, and each miss runs the handler twice.
3. Compress and bind JSON away from the group's loop, which is what limits one hot group.
