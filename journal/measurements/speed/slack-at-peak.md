# Looking for slack at the peak

Status: superseded by [What the peak costs at level 7, and what limits the held rate](the-peak-at-level-7.md).

## The problem

`8faf95b` held the peak only on the fastest hosts, and an order cost it three times what it cost a bare prototype. The aim was 0.6 times
its CPU. **That was missed by far.** The waits at a fault and the hot group improved, and the cost of an order hardly did.

Figures are µs of CPU an order on all five nodes. "Separate" is five 8-core machines, and "one machine" has 32 cores. Every run that ended had a clean audit.
The same code took 171 and 235 µs on one machine within ten minutes, so single runs show only large changes. The lab's own CPU
in the same run is the best gauge of the host that we found.

A profile of one separate node at 80,000 a second was flat. Of 199 µs, the loops took 115, the store's writers 27, its readers 16, the compilers 14,
the log 9, RocksDB and the maintainer 10, and the collector 3. The loops' largest items were the kernel (25) and zstd (12). Most of the
rest lay on first touches of cold memory: a hash table's slot, the start of a copy, a string's hash.

## Reads from the page cache, on the loop

One order in ten reads a row that has left memory. Waking a reader for it cost about as much as the read.

| Option | |
|---|---|
| **`preadv2` with `RWF_NOWAIT`, through the foreign function API** | Chosen. A miss, or any doubt, goes to a reader as before. |
| Map the files, and ask `MemorySegment.isLoaded` | Not built. Mapped pages count as resident memory, and a bad sector becomes a signal. |
| One wake-up a turn for all of a loop's groups | Not built. A loop has only one or two such reads in a turn. |

The readers' 16 µs went, and the loops gained 6.8. In single separate runs an order fell from 199 to 187. Each thread now has one zstd
context and one open block, in place of a pool for each group. Of the 6.8, decompressing takes 3.6 and the reads 2.4.

## Admission that tolerates a hiccup

With a kill on separate machines, six runs of `8faf95b` had longest waits of 5.5 to 10 s. Waits of 5 s also came before the kill. They
were refusals: 250 ms of lateness made an overload, and the client then backed off.

A bound of 4,096 requests in hand for the first 2 s had cured that in an experiment. In the model it failed two tests, with a p99 of 3.3 s, because
4,096 requests are four seconds of the model's loop. A count does not carry over to dearer handlers. So the tolerated delay now halves with
each stretch of lateness. A queue that is being worked off shrinks faster than that, and an overload's does not.

| Stretch | Refused in five pauses of 400 / 800 ms at 60% load | Of 200 / 400 ms at 80% | p99 in the first 2 s of a threefold overload | p99 after that |
|---|---|---|---|---|
| One threshold at 250 ms | 243 / 676 | 290 / 820 | 459 ms | 86 ms |
| 60 ms | 0 / 1,241 | 97 / 800 | 553 | 90 |
| 100 ms | 0 / 449 | 11 / 661 | 829 | 89 |
| **150 ms** | 0 / 111 | 0 / 386 | 1,130 | 88 |
| 200 ms | 0 / 0 | 0 / 96 | 1,428 | 137 |

The price is the onset of a real overload. With this rule, a paced catch-up, the compilers at the loops' priority and less inlining, a kill on separate
machines refused nothing and had a longest wait of 2.6 s, in one run. The four were not measured apart there.

The primary's list of work then hid a queue from admission. A group works for 10 ms a turn, so one overloaded group kept the turns
short while 8,192 requests waited: the median wait was 1,028 ms. The delay now includes the age of the group's oldest request.

## A hot group

| `--one-group`, offered 20,000, single runs on 16 cores | Settled | Median wait |
|---|---|---|
| `8faf95b` | 14,600 | 28 ms |
| The list of work, Jackson alone, reads on the loop | 11,500 | 1,028 ms |
| Also the group's queue in admission, and a spare loop for its HTTP work | 17,000 | 19 ms |

Simulated loops seldom fill, so we also ran 600 seeds with every second group helped. They were clean.

## What lost

| Tried | Result |
|---|---|
| "Let a busy loop's primaries work and seal in every third turn", reverted | Switched within one separate run, it saved 2 to 3% of the loops' time. Reading clients and services only in those turns saved 1% more, and a turn every 4.5 ms saved 7% in all. On one machine it took 230 and 210 µs around a run of 215 without it. The experiment before the list of work had saved 10 to 17 µs, and we guess that the list took that gain. |
| "Inline less, so that a node is compiled sooner", reverted | With the third turn, a whole run's CPU fell by 11%, since the compilers took half as long. But the loops took 161 µs against 123, and 146 against 141, in two pairs on one machine. |
| No uncommon traps | 224 µs against 219 on separate machines, and no shorter wait at a kill |
| Three loops in place of four | 195 and 198 µs at a p99 of 30 and 36 ms, after 209 and 171 at 20 and 24 |
| Checkpoints every 8 s, not 4 | 182 against 187 µs, with a busier collector, and twice the log for a take-over to apply. Not committed. |
| A radix sort for a file's index | 1.1 µs, against 0.7 for the JDK's sort |
| A checkpoint that waits 2 s and leaves out effects that close meanwhile | Not built, although an experiment saved 12 µs. A snapshot would lack rows that its log had not yet closed, and a restore from that replica would lose those outcomes. |

## The result

In turn with `8faf95b`, an order at peak cost 164 to 194 µs against 170 to 196, which is within the noise, and each held two runs of three. The tails are what
changed: at 100,000 a second the longest wait was 0.2 to 0.3 s against 0.8 to 6.0, and at a kill 0.8 and 1.2 s against 2.2 and 2.4.

## What is left

The gains were spent. Jackson alone costs 1 to 5 µs more than the second binder did, and pages of effects about 3 more than rows. The store's writers
still take about 30 µs, of which a third is for effects that close within two seconds. Storing those as the packed tails that they already are would
save that without changing what a checkpoint means. Beyond that, only fewer cold objects for each order will help.
