# Dictionaries without text

Status: replaced by [Compressing without dictionaries](no-dictionaries.md).

## The problem

A zstd dictionary is entropy tables and then fragments of its samples. A model that read the code saw that the samples are records, that the dictionary lives in the group's metadata row,
and that all of a node's groups log the newest one. `DictionaryTest` showed both results. After a note with an address had been deleted, the store still held
"goes to Ann Example, 12 Marigold Lane, Larkfield" several times. So did a second group that had never seen it. An idle group keeps its dictionary for ever, and an archive would copy it.

## Options

`testing/primary-cost/run`, with third parties, the four taking turns on four cores. The µs are the primary's handlers and entries, as a ratio to the first row.

| Dictionary | Tuned jar, 3.75 orders an entry: bytes, µs | Plain jar, the same | Plain jar, 1.25 orders an entry | Keeps text |
|---|---|---|---|---|
| Whole | 613, 1 (55 µs) | 642, 1 (146 µs) | 778, 1 (157 µs) | Yes |
| None | 687, 1.09 | 726, 1.05 | 980, 1.09 | No |
| Only text that half of the samples hold | 619, 0.99 | 649, 1.04 | 794, 1.01 | A busy key's |
| **Only the tables** | 665, 1.02 | 715, 1.03 | 952, 0.97 | No |

Ratios within 3% of each other are noise. The plain jar was measured with the binder that still read each value back.

A dictionary for each group was not built. It stops the spreading but not the keeping, and [cost 7 to 17 µs an order](../design/blocks-in-entries.md).

Common text costs almost no bytes, and is the commit "Try dictionaries that keep only common text". But it guesses that what is frequent is not personal, and one customer
can make most of a quiet cluster's traffic. The tables say only how common each byte and each length was in 128 KB, so they need no guess.

## The price

An order logs 52 to 73 more bytes at peak, and 174 more at a third of it. The expectation was that the tables would save bytes, and they save only 2 to 3%.
What they save is the 3 to 14 µs in which zstd builds tables for each block, which is why dictionaries were not simply deleted.

A primary strips the dictionary that it inherits, and logs that even if its group is idle. Blocks that an earlier build wrote keep their dictionary until they expire or are repacked.
