# A coder for small blocks

Status: in force.

## The problem

zstd took 14 µs an order at the peak, the largest single item on a primary. Runs at 45,000 and 80,000 orders a second showed that 11 of those were paid for each entry, not for each order.
An entry holds about four orders, in two zstd blocks. For each block zstd counts symbols, builds four tables and stores them, and a reader builds them again.
Its faster levels [cost too many bytes](no-dictionaries.md), and the bytes had to fall too.

Recorded entries of the plain jar, with warm caches, the best of many passes:

| For an order | Orders an entry | zstd | LZ |
|---|---|---|---|
| Compressing, µs | 2.5 | 10.1 | 5.7 |
| | 6.3 | 6.2 | 5.1 |
| | 3.8, each ten times as large | 26.8 | 24.5 |
| Opening its rows, µs | The same three | 2.1, 1.2, 7.6 | 1.9, 1.7, 12.4 |
| Payload and tail, bytes | The same three | 412 + 337, 327 + 288, 1,421 + 515 | 379 + 316, 307 + 267, 1,490 + 496 |

## The choice

`Lz` is LZ77 with fixed codes, in about 550 lines of Java. No library that we know has no tables and still beats zstd's size here: LZ4 leaves literals whole, as zstd's level -1 does.

- **Literals are coded by their alphabet,** eight at a time: 4 bits for digits and hex, 6 for tokens or text, 8 for the rest. What is unique in a record is mostly IDs, numbers and tokens. One Huffman table for all of them does no better.
- **The search goes from word to word,** and extends each match backwards. That takes 190 probes an order for 650.
- **Each primary tries both coders on every 256th block,** and takes zstd while that is 5% smaller. Blocks under 1 KB are always LZ, and those over 48 KB always zstd.
- Steps above 160 bytes are now compressed, since opening them costs no set-up.

| By itself, in `testing/primary-cost` | A primary's time | Bytes an order |
|---|---|---|
| LZ for zstd | −10.7%, [switched in one process](../applications/one-runner.md#how-it-was-measured); −7% between builds | Logged 810 to 733, and stored 553 to 521, with the next row |
| Compressing the steps | +0.8% | About −20 |
| A bit for a match's likely length | +1.5% | −13 |

No cluster has yet timed it by itself.

**What is worse.** A block of large orders takes 2.5% more bytes, and 1.6 times as long to open. The format is ours to keep for ever.

## Other data

Larkfield's tokens flatter it. These are the sizes of LZ's blocks, as shares of zstd's:

| Records of | 300 bytes | 1 KB | 2.5 KB | 5 KB |
|---|---|---|---|---|
| English prose | 0.83 | 1.13 | 1.18 | 1.19 |
| The same in a script of two bytes a letter | 1.00 | 1.37 | 1.43 | 1.45 |
| A UUID, a time and an amount | 0.75 | 0.73 | 1.14 | 1.19 |

So such an application keeps zstd for its larger blocks, with its bytes and its cost. An alphabet of 5 bits for hex with punctuation might win the last row.

## What was tried

A model counted the bits of each variant, for entries of 6.3 orders. zstd needs 688 bytes for steps, rows and tails.

| Variant | Bytes |
|---|---|
| The first sketch: one recent distance, pieces of 32 literals, a search that speeds up after 16 misses | 666 |
| Two recent distances, pieces of 16, likely lengths, a probe at nearly every byte | 618 |
| Probes only after quotes, spaces and control bytes | 710, since an ID after a slash is missed |
| **Probes after any punctuation, and matches from 4 bytes** | **618** |
| Three recent distances; indexing every byte of a match; other orders of the codes; a larger table | Each within 1% of the row that it changed |

None of these made the encoder 0.5% of a primary's time quicker: finding a match's end with no branch, or by `Arrays.mismatch`; keeping the bit buffer in locals; `Long.compress`.

| Not built | Why |
|---|---|
| Dropping a row that a later write in its entry replaces | 0.05 to 0.2% of rows are. For a hot key, the earlier write already costs only a few bytes. |
| Skipping a write that changes nothing | Larkfield has none, and the feed would have to say which writes it shows. |
| A tail that refers to an earlier call's handler, path and mark | Leaving all three out gains 3% of the time. References would gain under half of that, and about 10 bytes. |
| A dictionary of the jar's field names | It holds no personal text, and might save 60 bytes. But the feed reads entries with no dictionary. |

An entry still costs about 560 bytes whatever it holds, mostly the first spelling of each field's name. So fewer seals are now the largest way to fewer bytes.

## Wrong guesses

- That it would take 3 µs an order. It takes 5 to 7, or 16% of a primary's time. An order has 85 matches, and each costs about 60 ns however the code is arranged, probably in branches that cannot be predicted.
- That a rule could tell when zstd is better. A count of literals missed Cyrillic, which is all short matches, and a limit on the ratio missed UUIDs. Trying both needs no rule.
