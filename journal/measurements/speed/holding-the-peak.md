# From settling the peak to holding it

Status: superseded by [What the peak costs at level 7, and what limits the held rate](the-peak-at-level-7.md).

[The first round of speed work](speed.md) ended with 80,000 orders a second settled at a p99 wait of 54 to 68 ms. The
limit is 25. Runs here are single ones of 18 to 25 s at that rate, on one quiet 32-core machine, unless they say
otherwise. No audit failed. CPU an order moved by a tenth between equal runs.

## Finding the tail

A CPU profile says nothing about a p99, so a temporary patch timed each stage inside the nodes: the hop to the group's
loop, row fetches, syncs, seal to commit, and how late the loop's tick came. Beside it ran a probe that synced a small
file, and noted what the disk was doing whenever that took over 8 ms.

Taking one suspect away at a time showed that there were several. With a young generation of 13 GB, seconds without a
pause still had a p99 of 19 to 49 ms. With the data in memory and the usual heap, it was 36.

| Step | p50 / p99 / p99.9 wait, ms | CPU an order |
|---|---|---|
| Start: G1, four loops, a beat of 1 ms | 12.2 / 68 / 641 | 227 µs |
| Entries packed into pages, checkpoints out of step, 2 GB young | 11.3 / 38 / 101 | 219 µs |
| The same with five loops | 11.2 / 25 / 43 | 201 µs |
| Four loops, Shenandoah | 11.2 / 32 / 51 | 217 µs |
| Five loops, Shenandoah, a beat of 0.5 ms | 9.2 / 21 / 36 | 202 µs |
| Seven loops, no large syncs or deletions | 8.7 / 13 / 17 | 223 µs |
| As shipped: five loops, a beat of 0.75 ms, a seal every 5 ms; preloaded, 80 s | 10.7 / 18 / 33 | 217 µs |

## 1. What survived a collection

A young collection copied 60 MB: log entries waiting for their checkpoint, three objects each, and calls in flight,
about 17 each. Committed entries now lie in pages (`PackedEntries`), a call drops its request once it is written, and a
fold reuses the buffer of an entry whose effects have all closed.

With G1 that gave a pause of 10 ms every 2.4 s, where there had been more than two a second. But the pages are
humongous objects, which G1 leaves out when it sizes the young generation, and in two runs on a busy machine it ran out
of room to evacuate: pauses of 40 to 60 ms, and waits of seconds.

Shenandoah had lost in the first round because it had too much to trace. Now it cost the same CPU as G1, with pauses
under a millisecond. The collectors were compared again on the shipped code, at 100,000 orders a second:

| Collector | p50 / p99 wait | CPU an order | Note |
|---|---|---|---|
| Shenandoah, generational | 12.0 / 28 ms | 193 µs | Another run held, at 23 ms. Chosen. |
| G1, up to 1.8 GB young | 11.8 / 30 ms | 188 µs | As good here, with 12 threads for its pauses. On 8-core machines those had taken 28 ms. |
| ZGC | 119 ms / 5 s | 211 µs | 2.2% refused. This machine gives its heap no huge pages. |

The price of Shenandoah is that Oracle's own JDK does not have it.

## 2. One loop was always the busy one

The average loop was 62% busy, yet one tick in a hundred came 9 ms late. A node leads 13 groups, so on four loops one
has four; the busiest customer and a client's connection may land on it too. Five loops cut the most to three. Seven
gave a better p99 still, for a tenth more CPU, and no higher rate: at 110,000 both are short of cores.

## 3. The lab was again what was measured

Every 8 s all syncs stalled for 25 ms, while 60 MB went to the disk. Our first guess was compaction. It was the load
generator, which synced its history 64 MB at a time, on the nodes' disk. It now syncs each megabyte.

The other stalls, of 10 to 40 ms, came with trims of 40 to 120 MB: the file system frees a deleted file in one go.
RocksDB now truncates dead files 4 MB at a time, and the lab's record files are 8 MB. In the next run the probe's slowest
sync took 7 ms. Compaction's reads and the remaining trims still cause stalls of up to 20 ms in longer runs.

## 4. Refusals that nobody needed

In three runs the p99 climbed to between 1 and 3 s for six seconds, while no request spent more than 50 ms inside a node. The
rate limit had taken one hot loop for an overload, and then held on. [Admission](../../decisions/load/overload.md) was redesigned.

## CPU an order: 150 µs is missed

The profile is flat, and it is mostly cache misses: the first touch of a call's objects when its reply comes, and of
hash cells and pages. Each of these was built and measured; shares are of a node's CPU.

| Design | Result | Kept |
|---|---|---|
| A dictionary of 2 KB instead of 8, and a seal every 5 or 6 ms instead of 3 | Compression fell from 10.3% to 4.1 to 4.6%, with no more bytes | Yes |
| zstd at level -1, on recorded entries | A third less time, 18% more bytes | No |
| A hash cell that holds the row's address; filters sized like the last bucket's | Look-ups in memory from 4.2% to 3.1 to 3.9% | Yes |
| Learn which record a command keeps missing, and fetch it on a reader before the handler runs (commit `911e1a8`) | Reads of the store took 18% with preloaded customers, a quarter of it in waking threads. One hot loop stayed 93% busy. | No |
| A cache of small permanent rows on the primary (`LastingRows`), and RocksDB's clock cache | Reads of the store fell to 7% | Yes |

The wrong guess was that these would add up to a quarter. A read of RocksDB costs 20 µs here, but the rest cost two to
three times what they do alone in a process, whatever we did to them. More batching lowers the figure, 183 µs at 110,000
orders a second, and is paid for in waits.

What is left that is large: five replicas each fold and write the same rows (about 40 µs), and sockets (about 35).
Keeping an entry's large values compressed, as the store's own, would save perhaps a third of the first. It was not built.

## Above the peak

At 100,000 orders a second the machine is 82% busy, and threads begin to wait for a core. At 105,000 we moved the store's
writers to Linux's idle class in mid-run, so that a waking loop would never wait for one. The loops' waits fell by a
third, but checkpoints fell behind, and 5.6% of the orders were refused. They stay at nice 15.

## On a slower machine

A second 32-core machine, whose host was busier, did not hold the peak in any of three five-minute runs: an order cost
265 to 277 µs there. The worst run had 68 hand-overs and refused a tenth of the orders. We put that down to a lack of CPU.

Then the first machine came back on a slower host, where a random read of memory takes 280 to 420 ns, and it collapsed
too: 55,000 of 80,000 settled. Even 55,000 had spells in which waits climbed to a second. But eight cores were idle.

### It was the lab, a third time

Sampling every thread each second showed that in those spells the nodes had *less* to do, while the load's two threads
were at 99% and took 100,000 page faults a second. Its heap grew without huge pages. A thread that fell behind had more
requests open, touched more new memory and stayed behind.

| Load generator | Offered | p99 wait | CPU an order |
|---|---|---|---|
| ZGC, a growing heap, a thread for each 40,000 | 70,000 | 1,980 ms | 286 µs |
| **A node's JVM options, a thread for each 30,000** | 70,000 | 18 ms | 225 µs |
| The same | 80,000 | 42 ms | 198 µs |

### The compiler starved the loops

Five to ten seconds into a run, at a tenth of the peak, waits reached a second. On 32 cores a JVM runs a dozen compiler
threads, and the nodes' took 15 cores between them. A node needs about 25 s of compiling in all.

| Compiler threads | Worst p99 in the first 15 s | Hand-overs |
|---|---|---|
| The JVM's choice | 1,179 ms | 10 |
| 3 | 242 ms | 1 |
| **4**, which is its choice on 8 cores | 90 ms | 1 |

### What did not lower the CPU

On this host equal runs differ by a fifth, so each node of one run got another setting, at 50,000 to 65,000 orders a
second. Equal nodes then differ by about 3%. A node used 2.9 cores at 50,000 and 3.2 at 80,000: most of the cost is
that of starting each turn with cold caches, and a busier loop does more in a turn.

| Design | A node's CPU | Kept |
|---|---|---|
| A beat of 3 ms / of 1.5 ms | -19% / -7% | No, see below |
| Three loops instead of five | -17% at 50,000 | No: at peak four already had the worse tail |
| Read a busy service's socket every 5 ms (commit `903971c`) | -8% to +7% in four runs | No. We had not noticed that the lab's services already answer in ticks of 4 ms. |
| Less inlining; a longer allocation prefetch; a young generation of 1 GB | None | No |
| G1 | -3% | No, for its pauses |
| The store's readers in a last-in-first-out pool, or one reader; blocks of 4 or 8 KB | At most -2% | No. A read costs 70 to 90 µs however it is woken. |
| Pin each node to five cores, or each loop to one | -5%; none | No |

One reason that reads are dear: RocksDB's file writer drops what it writes from the page cache, and its Java API has no
switch for that. A recent order's first read therefore goes to the disk.

The longer beat was then tried on all nodes at peak, in turn with the usual one, while other work ran on the machine:

| Beat | Median wait, ms | p99 wait, ms | CPU an order, µs |
|---|---|---|---|
| **0.75 ms** | 12.7, 11.8, 12.2 | 90, 21, 29 | 228, 240, 236 |
| 1.25 ms | 14.0, 13.6, 15.3 | 26, 23, 31 | 219, 230, 229 |

It saves 4% and costs every request 2 ms, of the 7 that a good run has to spare. Its tail may be steadier; three runs
cannot tell.

### Slow services

With every call taking 2 s, the peak means a million calls in flight. The collector then takes up to a core on each
node, and half of all effects are open at a checkpoint and must be written as rows. Half the orders were refused.

## Checkpoint interval against restart time

At peak, with a node killed and started again 10 s later:

| Interval | CPU an order | Until it has caught up | Longest wait | Most log on disk |
|---|---|---|---|---|
| 1 s | 228 µs | 17.7 s | 406 ms | 0.93 GB |
| 4 s (kept) | 218 µs | 20.1 s | 395 ms | 1.14 GB |

A short interval buys little: replaying 4 s of log is the small part of a restart, beside the 10 s of entries that were
missed and the code that is not yet compiled. A longer one cannot help at peak, where 192 MB of log makes a checkpoint
due anyway. Both are slower than the 5 s measured in the first round. A boot has since gained a larger heap to touch and
a check of the store, but those explain only a few seconds, and the rest was not traced.

## One machine at two speeds

A newly started machine with later processors (family 26) ran `cc725ad` far better than any before it. An hour later the release's code did
much worse on it, and separate machines had slowed over the same hour, across the same commits. That looked like a regression, so the old commit
was run again.

| When | Commit | Offered | Settled | p99 wait | CPU an order | The notification service, cores |
|---|---|---|---|---|---|---|
| First quarter of an hour | `cc725ad` | 80,000 | All | 14.8 ms | 176 µs | |
| | `cc725ad` | 120,000 | All | 25.3 ms | 145 µs | 1.14 |
| | `cc725ad` | 110,000, beside a build | All | 68 ms | 155 µs | |
| | `cc725ad` | 150,000, three runs | 90,500; 125,200; 122,000 | 3.9 to 4.1 s | 150 to 175 µs | |
| An hour later | `cc725ad` | 100,000 | 95,300 | 3.9 s | 209 µs | 1.17 |
| | `fbbf01d` | 100,000 | 94,500 | 3.8 s | 229 µs | 1.23 |

It was the machine: the same commit cost over 40% more, and the services, which do not change, a quarter more. A random read of memory then took 240 to 290 ns, and little steal
time showed. We guess at neighbours on the host's caches and memory. Since most of an order's cost is cache misses, **what Semel
holds depends on its host by a factor of two**, and the figures name the machine's state for that reason.

That pair left a tenth between the commits, so they were run in turn at 60,000 another hour later. By then the host took 69 to 197 CPU-seconds from each
run, and neither came near holding it. An order cost `cc725ad` 766, 348 and 332 µs, and `fbbf01d` 333, 349 and 322. That shows no regression, though it could hide a small one.
