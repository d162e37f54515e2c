# One runner, and what an order costs around its handlers

Status: in force.

## The problem

Commands, queries, timers, messages and outcomes each switched over how a run had ended, and each drew keys and wrote decisions in its own way. Every run built about a dozen objects, and copied each value twice.
Around the handlers, in JSON, rows and compression, an order cost 62 µs and 21 KB at the peak. The aim was half. **That was missed by far.** These are builds in turn on idle cores, with the straight path of calls in the later one:

| In `testing/primary-cost` | µs an order | Allocated | Logged |
|---|---|---|---|
| Before, two copies | 52.9, 52.7 | 26.0 KB | 809 bytes |
| After, two copies | 45.5, 45.2 | 18.0 KB | 732 |
| Orders ten times as large: before; after | 149.9; 131.5 | 84 KB; 64 KB | 2,120; 2,144 |

With a timer for each order, at 10,000 a second, one run of each whole build cost 817 and 816 µs, and sent a backup 1,126 and 899 bytes. Such runs differ by 20%.

## The design

`Runner` runs every handler. It finds the rows that the decision needs, has it admitted, draws its keys and writes it. A `Trigger` says only where to wait and how to end itself.

| Question | Rejected | Chosen |
|---|---|---|
| What is reused? | The whole transaction. A handler that kept it would write into another key's run. | The context and the decision's buffer. A handler gets a small `WriteSet` of its own, which checks that its run is the present one. |
| What if a run is left behind? | Clearing the context, which that thread may still write to | A run takes the context away, and gives it back only by ending. The next run makes a new one. |
| Where are values encoded? | In the entry, rolled back by a length. Encoding runs the application's constructors, so a thread that stuck there would later write into the log. Pins may also seal the entry first. | In the decision's buffer, from which they are copied to the entry and the index |
| Where are values decoded? | In the index's page, where a run that was left behind could see other keys' rows | From a copy in that buffer |
| Does an outcome find its rows again? | Keeping references in the chain. Its write must update the index's cell anyway, and a reference with its key and name is three more cold lines. Not built. | It has their hashes, and reads ahead those that its destination's handlers tend to use. |

## How it was measured

Builds in turn in `testing/primary-cost/run` agree within 2%, which hides most changes. So a scratch build drew up to 13 switches at random for each 30 ms of simulated time, 6,000 times.
Comparing each slice with its neighbours gives every switch's own effect to 0.2%, in two minutes and on a busy machine. The switches were not committed.

## What each change gains

| By itself | A primary's time | Allocated, bytes an order |
|---|---|---|
| One runner, with its context reused and values in one buffer | None, between builds | −3,600 |
| [A coder for small blocks](../storage/a-coder-for-small-blocks.md) | −10.7% | −200 |
| Reading ahead only the likely rows | −0.4 and −2.2%, in two processes | |
| Reading a row's third line ahead; the call's progress | −0.7%; −0.4% | |
| Hashes and an effect's fields in reused buffers | −1%, between builds, which is noise | −1,400 |
| The answer and JSON's writer in reused buffers | Not measured apart | −1,200 |
| ASCII strings without a charset | −0.4% | |
| Short texts written without an array | −0.4 and +0.4%, which is noise | Less, by an array for each |

A run that lacks a row walks its stack, to see whether it is in a static initialiser. That took 24 µs for 50 frames, nearly all in asking for methods' names, and 5% of the loops when every read missed.
It now asks only of classes that its thread has not seen running. A walk of 20 frames that asks for no names takes 3 µs.

**One change lost.** The commit "Write texts, answers, hashes and an effect's fields without buffers of their own" copied strings without an array between, and saved 1.4 KB. It must first look for wide characters.
In a small benchmark the compiler removed that loop, and here it did not. The JDK's `getBytes` was 4.5% of a primary's time quicker, so a later commit went back to it.

## What is left to gain

Each row leaves out work that is needed, and so bounds what any cleverness there could gain.

| Left out | A primary's time |
|---|---|
| All compression | −16.5% |
| SHA-256; SipHash | −2.6%; −1.4% |
| The records that a chain keeps, with their bytes | −2.4% |
| A call's handler, context and path in the tail; its mark | −2.2%; −0.8% |
| The check of a call's path; of its handler's and context's text | −1.3%; −0.8% |
| The second call of a record's constructor; the client's answer | −0.9%; −0.8% |
| The atomic step into the owner's code; the watchdog's lock; the probes of the stack | −0.6%; −0.5%; none |
| Reading ahead | +6.5% |

These gained 0.4% or less: remembering a row's slot from its read to its write, keeping the encoded form of a call's handler and path, and reading the end of the newest page ahead.

In the profile, the application's own code and JSON each take about an eighth, and the outbox as much.

## Wrong guesses

- That fewer objects would save time. The runner allocates a seventh less, and is no quicker. Two earlier pages had found the same.
- That the cost was cold code. With zstd gone, turns of 1 ms cost an order only 8% more than turns of 3 ms, and turns of 10 ms 4% less.
- That reading whole rows ahead would pay once fewer were read. It lost 1.1%.
