# What the log holds

Status: partly replaced by [Entries that a backup does not unpack](blocks-in-entries.md).

## The problem

The baseline sent 2,640 bytes an order to each backup, against a budget of 700. Five machines with
130 MB/s each cannot carry that at peak, and every one of those bytes is also checksummed, written to
five disks and kept on five heaps until the next checkpoint.

## What was measured

`experiments/log-encoding/run Compare 3.75` runs Larkfield's handlers on the load generator's orders,
with the reference delays, and cuts the result into entries of 3.75 orders: one group at peak, sealed
every 3 ms. It has no cancels or repeats. The machine was shared with other heavy work, so CPU times
vary by a third between runs and are higher than on a quiet one. Bytes are exact.

Bytes an order:

| An entry holds | None | LZ4 | zstd 1 | zstd -1, 2 KB dictionary | zstd 1, 2 KB | zstd 1, 16 KB |
|---|---|---|---|---|---|---|
| Decisions, every intent whole | 2,605 | 834 | 666 | 738 | 655 | 575 |
| The same, a repeated body written once | 1,938 | 819 | 647 | 661 | 565 | **547** |
| Decisions, templates with arguments | 1,059 | 652 | 524 | 527 | 448 | 437 |
| Commands and outcomes alone | 592 | 377 | 298 | 300 | 248 | 247 |

Microseconds an order on all five nodes, with the last column's compression:

| | Handlers | Writing | Packing once, unpacking five times | Sum |
|---|---|---|---|---|
| Repeated body written once | 17.6 | 4.7 | 18.3 | 41 |
| Templates | 17.6 | 17.1 | 19.1 | 54 |
| Commands | 5 x 17.6 | 2.3 | 8.0 | 98 |

## Decisions, not commands

Commands take less than half the bytes, and are the only way here to reach the aim of 400. But every
replica must then run every handler and read its store for it, which this spike flatters with a hash
map. Handlers would have to be deterministic, new code could not be rolled out node by node, and two
replicas could disagree about which effect a sequence number names. Decisions stay.

## Whole intents, not templates

The template encoder writes a body as runs copied from an example of that call and from the records
that its handler touched. Its gain of 110 bytes comes mostly from one thing: the address goes out again
with the courier's booking, 300 ms after the order, where no per-entry compressor can see the first
copy. But pointing into a stored record makes every backup read its store for each effect that outlives
a checkpoint, which is all of them in an outage. It also cost 13 us more, and still missed 400.

## zstd with a dictionary

LZ4 costs 8 us where zstd costs about 20, but misses the budget: orders are full of random text, which
only entropy coding shrinks. The Java binding of LZ4 also has no dictionaries. zstd with no dictionary
is within the budget at this entry size, but took 763 bytes at 1.25 orders an entry, against 552 with
one. Level 3 bought 2%. Compressing once on the primary, rather than each peer's stream, does the work
once instead of four times and shrinks the disks' and the heaps' share too.

A primary trains an 8 KB dictionary on 128 KB of its own entries, in the background, and commits it as
a step of an entry; the tally row keeps it, so snapshots carry it. It trains again when the compression
ratio drifts by a fifth, or after ten minutes. The shipped engine writes 562 bytes an order
(`run Alone 2500`).

## Steps, not plain row changes

The plan was a list of row changes. But 12.5 of an order's 19 or so changes create or delete an
effect's row, and nearly all of those cancel out before a checkpoint. As steps of their own they need
no key: an emitted effect takes the next sequence, the fold keeps it at that index of an array, and a
close clears the index. Only the survivors ever become rows.
