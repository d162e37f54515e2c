# Compiling each record's codec

Status: in force.

## The problem

In a profile of five nodes at 33,000 orders a second on 16 cores, an order cost 308 µs, and the primaries' flushes 113 of that. The codecs took 22, against a budget of 6, which put them furthest above theirs.
About 9 of the 22 were indirect calls, boxes and arrays of arguments. The aim was a third off a primary's time, with less code. **Both were missed:** the gains below add up to about a seventh, and the product grew by about 490 lines.
They were not confirmed by themselves in a cluster of many groups.

## The choice

| Option | Why |
|---|---|
| **Bytecode for each record,** from the JDK's class-file API | Chosen. It replaces the loops, so no rule of binding is there twice, which was the [earlier objection](binding-for-less.md#not-built). |
| Trees of method handles | Not built. A reader needs local variables, so it would have kept the array and the boxes. |
| Keeping decoded objects for the next run | Not built. A handler may change a record's lists. Larkfield decodes an order only once after its command, which is 2% of the time. |

A class is also vetted once now, and not twice. So preparing seven of Larkfield's records takes 202 to 266 ms of CPU, where it took 357 to 371. Their first thousand uses cost the same as before.

## What each change gains

The first row is of builds in turn in `testing/primary-cost/run`, with the plain jar and third parties. Copies of one build differ by 3% there.
For the others, up to 15 switches were drawn at random for each slice of one process, which gives every switch's own effect to 0.3%. Two processes ran each set. The switches were not committed.

| Kept | A primary's time |
|---|---|
| Compiled codecs | −6, −9, −9 and −12% |
| No Huffman table in a frame under 1 KB. An entry's idempotency records take 69 bytes each either way. | −2.0, −2.1% |
| Every text is copied whole, and then scanned by words | −1.1, −1.4% |
| Outcomes read their chains ahead; their fields | −0.9, −1.1%; −0.1, −0.8% |
| No array for ASCII text in an entry | −0.1, −0.6% |
| Splitting `WriteSet` and `HandlerRun`; tagged fields in one array | Nothing seen, or not measured apart |

An order allocates 30,900 bytes without the optimising compiler. The budget was 35,600.

| Not kept | A primary's time |
|---|---|
| No probes of the stack; no atomic step into the owner's code; no check of a collection's class | Nothing, although each drops a safeguard |
| A cached clock for buckets; no clock at a run's start; the time asked every eighth outcome | 0 to −0.5% each |
| Hashes' last bytes as one word; a short way for small varints; UTF-8 lengths by the JDK | Nothing |
| A client's answer by concatenation; a short way in the check of a path | −0.8, −0.1%; −1.2, +0.2% |
| Reading a row's second line ahead; all of it | +0.1%; +1.3% |
| Reading only two rows ahead | −1.2%, but it fits only this application |
| zstd with no pledged size | −0.9%, for 1% more bytes |
| Less unrolling and fewer loop passes in the JVM, between processes | 0 to +5% |
| Those with the JVM's own limits of inlining | −2 to −5%. That [trade-off](../load/compiling-less.md) stays as it was. |

## The floor

An order has 2,630 plain bytes: 1,020 of rows, 1,520 of calls and 90 of its idempotency record. These are zstd's figures on recorded entries of five orders, with cold caches.

| µs, and bytes an order | Rows | Calls | Idempotency record |
|---|---|---|---|
| Level 1 | 4.8, 277 | 4.9, 299 | 1.9, 69 |
| Level -1 | 3.2, 336 | 3.2, 315 | 0.8, 69 |
| Rows and calls as one zstd block | 7.6, 571 for both | | |

The calls hardly need codes, but zstd cannot change its level within a frame. One block for both would put the calls into every store, and change the format.

Of a primary's time, zstd now takes a fifth, and first touches of old effects and rows about as much. The codecs take a seventh, the application's own code about a tenth, and the four SHA-256s that the format fixes 3%.
We found no further step that would gain over 4% without more bytes in the log.

## Wrong guesses

- That the codecs would halve. The scanning and copying of text, and the application's constructors, are most of what is left.
- That the guards around a run were dear. Three of them together could not be measured.
- That a hot group's large batches would make its orders cheap. See [one hot group](../../measurements/speed/one-hot-group.md#one-group-with-the-plain-jar).
