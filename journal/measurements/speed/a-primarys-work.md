# What a primary spends on an order

Status: latest.

## The problem

In a profile of five nodes at 80,000 orders a second, an order cost 239 µs. The primaries' flushes took 93 of that: commands 34, outcomes 30,
queries 13 and the last seal 15. Reads of the store were 18 of the 93, and zstd 16. The aim was 51. **That was missed by far:** the changes
here save about 8 µs, by the sum of their separate figures.

## How it was measured

`testing/primary-cost/run` runs four primaries, which is one loop's share, at the peak in simulated time. It has the real engine, guard and
application, and walks 2 MB of memory between turns. Its store is empty and free, so reads of it are counted and not timed. A flush costs
25 to 50 µs an order there, as the host's speed varies. Its profile has the shape of the nodes'.

Builds take turns in processes of their own, and two copies of one build still differ by up to 9%. So smaller changes were switched within one
process, by a counter that was not committed. An order runs five handlers and closes 6.25 effects.

## What each change gains

| Change | By itself |
|---|---|
| Read ahead for a turn's outcomes | Outcomes take 23% less: 2.8 µs on a fast host |
| Remember a row that a run found absent, if an outcome handler follows | 3.4 reads of the store an order, from 4.4. That read took 2.6 µs on the nodes. |
| A zstd table of 2,048 places | 9 to 11% of compression, for 0.7% more compressed bytes |
| Two CRCs for a command's fingerprint | Not measured apart. SHA-256 took 0.9 µs here and 1.1 on the nodes. |
| The log's uncommitted bytes are asked for twice an entry, not for each decision | Not measured apart. It took 0.5 µs on the nodes. |
| Each run has its own list of records | A loss of about 1 KB of allocation an order, for about 100 fewer lines. No time could be seen. |

Builds with and without all but the third differed by 5 to 9%, apart from the store's read.

### Reading ahead

An outcome comes a third of a second after its effect, so all that it needs is in main memory: the effect's row, its intent, key and context,
the index's cell, and the record. Each is found through the one before it. An earlier entry said that these misses could overlap only if an outcome
named its rows. It need not: a handler mostly reads what the run before it used. So an effect carries the hashes of that run's first four rows, as a hint.

| µs an order in outcomes, switched within a process | One process | Another |
|---|---|---|
| No reading ahead | 12.5 | 11.5 |
| The effects' objects | 10.8 | 9.7 |
| And the index's cells | 9.9 | 8.9 |
| **And the rows** | 9.6 | 8.8 |
| The same in three loops, not four | 10.2 | 9.3 |

A turn has only about 15 such outcomes for a group, so the reading itself still takes a quarter of their time. Commands gain nothing from this,
since their records' names are inside their bodies.

### Compression

An order has 2,000 plain bytes: 820 of rows and 1,180 of calls. Finding matches takes twice as long as coding them. Setting up a frame takes a twentieth,
so there was little to gain from the dictionary being loaded for each entry, or from the flush.

| Switched within a process | ns a plain byte | Compressed size |
|---|---|---|
| Level 1 | 4.9 | 0.248 |
| **A table of 2,048** | 4.4 | 0.250 |
| Of 1,024 / 512 | 4.5 / 4.7 | 0.252 / 0.267 |
| 1,024, and matches of at least 6 / 7 bytes | 4.6 / 4.6 | 0.254 / 0.254 |
| With 6, and a flush every 2,500 bytes, so that the dictionary's Huffman table is always used | 4.6 | 0.257 |
| With 6, at level -1 / -3 | 4.0 / 3.2 | 0.304 / 0.335 |
| With 6, and steps of 2 bytes | 3.5 | 0.322 |

The last two rows add about 100 bytes or more to the 620 that a backup gets, and the limit is 700.

**A fault came to light.** Three of five nodes' profiles showed zstd's functions inside RocksDB's library. Version 1.6.0 of zstd-jni looks each function up
in every library that its class loader has loaded, and RocksDB exports those of zstd 1.5.7. Such a node built a dictionary with one version and compressed
with the other, which is safe only while their private layouts agree. We saw no damage from it. Version 1.5.7-9 binds through JNI, and was no slower.

## What lost

None of these was committed. Each was within the noise between processes.

| Tried | Result, as a share of the unchanged build |
|---|---|
| Blackbird, for the plain application | 0.91 and 0.94, beside 1.00 and 0.95 |
| One generator and serializer provider for each thread | 0.97 and 0.94, although it allocated 4.4 KB less an order |
| Both, and no check for repeated fields | 0.98 |
| No locks in the write set and the watchdog's timer | 1.02 and 1.06, beside 1.00 and 1.03, on a busy machine |
| The JVM prefetches further ahead of its allocations | 0.92 to 0.97, beside 0.92 to 0.98 |

## The plain application

It costs a primary 1.6 times what the tuned one does, or 25 to 30 µs more, nearly all in Jackson, where no method has a tenth of the time.
On five nodes at 18,000 orders a second in 15 groups, after a warm-up of 60 s, an order cost 504 µs against 455, in one run each. That ratio of 1.11 flatters
it, since turns cost so much at that rate. It was not measured at the peak.

## Wrong guesses

- That allocation was the cost. An order allocates 20 KB in a flush, and taking a fifth of the plain application's 29 KB away changed nothing that could be seen.
- That zstd rebuilt its Huffman tables for each block. It mostly keeps the dictionary's.
- That a lower rate with fewer groups would model the peak. With one order in a loop's turn the code itself is cold, and a flush cost 129 µs an order.

## What is left

Of 44 µs in the harness, compression takes 9, binding the input 5, finding and judging ended calls 3, reading ahead 4, Larkfield's own code about 4,
and adding to the entry and the index 4.5. The rest is spread thinly. On the nodes, the store adds 5 for a command's three absent rows, and 10 for reads
of old orders. We see no further large step without a binder or a compressor of our own.
