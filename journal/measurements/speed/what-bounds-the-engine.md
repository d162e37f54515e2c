# What bounds the engine

Status: latest.

## The question

Commands, queries, outcomes and seals took 79 of an order's 203 µs at the peak, of which the application's own code is 6. [Trimming had gained little](../../decisions/applications/one-runner.md).
Would another design halve them? **We found none.** This page bounds each candidate, so that none need be built to find out.

| At the peak | µs an order |
|---|---|
| JSON, with the records' constructors | 10 |
| Compressing | 8.5 |
| Looking for new keys | 7 |
| Finding and writing rows in memory | 6 |
| The application | 6 |
| Reading old rows from their blocks | 5 |
| Emitting calls | 4.5 |
| Reading outcomes' calls and rows ahead | 4 |
| Judging and closing calls | 4.5 |
| SHA-256 | 2 |
| All else, in pieces under 1.5 | 21 |

## Bounds

`testing/primary-cost` ran with a real store, on a machine as busy as at the peak, where it costs the same 72 to 88 µs. Switches were drawn at random for each 18 ms of simulated time.
A figure is good to about 0.7%, and no switch was committed. A row that leaves out needed work bounds what any design could gain there.

| Candidate | Ablation | A primary's time |
|---|---|---|
| Running a turn stage by stage, so that code stays hot | Three times as many items in each batch | −0.6% |
| | Nothing disturbs the caches between turns | −7.5% |
| Keeping an order's progress in its chain, and logging only its changes | Two of its five writes are left out whole | −3.1% |
| | No row is read ahead for an outcome | +4.4% |
| Keeping decoded records | A record's set costs almost nothing to build | +0.1% |
| Writing fewer bytes before compressing | No handler, context, path or mark in a call's row | −1.6% |
| | No kept names | −1.9% |
| | No compression at all | −9.6% |
| Bookkeeping by the batch | No watchdog, class loader or guard | −0.9% |
| | No check of the destinations' quotas | −0.9% |
| | No atomic steps; no probes of the stack; no clock for a bucket; no check of a name's text | Nothing, each |
| Cheaper hashes | No SHA-256 of the body; each SipHash twice | −0.6%; +0.1% |
| Fewer objects | 10.7 KB more garbage an order | +4.4%, so all 20 KB cost about 8% |
| [New keys](../../decisions/storage/one-filter-for-new-keys.md) | They never ask the store | **−10.7%,** of which 7% is now gained |

The gains add up to half only if they are summed although they overlap, and if compression, the progress and all allocation cost nothing.

## What was built

| By itself | A primary's time | Kept |
|---|---|---|
| [One filter, and shapes, for new keys](../../decisions/storage/one-filter-for-new-keys.md) | −4.0%; −3.1% | Yes |
| A table for each shape of key | −1.3% | Yes |
| Decoding a block only up to the row; reading it into a kept buffer | −1.1%; −1.1% | Yes |
| Numbers of up to eight digits are spelt and read as one word | −1.4% | Yes |
| Effects' fields and idempotency records are copied less | Not measured apart | Yes |
| Reading the waiting commands' rows ahead | Nothing | No |
| A class of its own for each collection's codec, so that its calls have one target | +0.1% | No. It is the commit "Give each collection a codec class of its own, and spell short numbers by words". |
| LZ in three passes, with the literals in a stream of their own | −18% of the coder on recorded blocks, for 14 more bytes an order | No. The bytes cost five replicas. |
| LZ in two passes, in the same format | −3% of the coder | No |
| The JVM prefetches new memory further ahead, or for writing | 0.96 to 1.04 between processes, as copies of one build are | No |

**Together the kept ones make a primary 0.91 of what it was:** 64.8 and 64.4 µs against 71.6 and 70.3, in builds that took turns after a minute of orders. With a store of under half that age it is 0.93, and with 70 items an order 0.98.

The coder's search alone takes over half of its time: 47 ns for each of an order's 85 matches.

## The bytes of the log

The disk's target needed 76 bytes an order less, and got none. Turns of 9 ms log 622 bytes for 732, since an entry spells every name afresh.
By our count, a row of a call that referred to an earlier one's handler, path and mark would save about 15, and a dictionary of the jar's field names about 40. Neither was built.
About 100 bytes are the address, which the calls that follow the approval repeat in a later entry.

## Wrong guesses

- That the engine is bound by cold code. Larger batches gain nothing, as two earlier pages had found for longer turns.
- That it differs between the harness and a cluster by design. It differs by its neighbours: the same harness took 45 µs on an idle machine, and 62 to 69 on a busy one.
- That allocation is free. It is only too cheap to see between builds, at 0.4% for each KB.
