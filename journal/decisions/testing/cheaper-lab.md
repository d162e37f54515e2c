# A cheaper lab

Status: in force.

At 80,000 orders a second the services took 52 µs an order, the load 20 and the audit 7. That hid the nodes' gains, and took
cores from them. The aim was 35 µs, and it was missed: a quiet 32-core machine gave 60 µs at that rate, beside 196 for the nodes.

## One service

Each row is a notification service under 80,000 calls a second on ten connections, measured for 10 s. The rows of a round ran at
the same time, on a shared machine. Figures are µs of CPU a call for the whole process, from single runs.

| Build | Round 1 | Round 2 |
|---|---|---|
| Before | 9.39 | 8.23 |
| Turns of 2.4 ms, one wait for the journal a turn, a sync every 10 ms, bodies read by hand, one look-up in the receiver | 6.91 | |
| With the parallel collector and compact headers | 6.40 | |
| With the new HTTP/2 reader, and cheaper header look-ups and journal records | | 5.56 |
| **With turns and replies on one tick of 5 ms** | | **5.04** |

The changes in one row were not timed apart. In profiles, reading a body fell from 13% of the loop to 7%, and the journal's
thread went from 1.66 to 0.99 µs a call.

| Tried, and not kept | µs a call | Against |
|---|---|---|
| Two loops on the one lock | 5.93 | 5.04. So a loop now takes up to 120,000 calls a second, where it took 70,000. |
| "Touch a tick's replies before sending them" | 5.06 | 5.30, in one pair of runs |
| The serial collector with 64 MB young | 7.51 | 6.91 |
| No uncommon traps in compiled code | 7.50 | 6.91 |
| Less inlining, in two strengths | 5.15 and 4.95 | 5.04 |

The receiver's lock was not sharded. At peak only notifications need a second loop, and all of that loop's extra cost is 0.9 µs a call.
The ledger's order is also what lets the audit judge a fence without a clock. Five services stay five processes, so that one can crash alone.

## Wrong guesses

- **That parsing was the cost.** The profile is flat. A loop that wakes finds its caches cold, and one sync of ledger and journal
  takes 0.6 to 0.8 ms of CPU. Each service used 0.15 cores at 200 orders a second, with only the quick compiler.
- **That the compilers are done after the warm-up.** Each service's still took about 0.1 cores in the next 12 s, which is 9 µs an order at 50,000 a second.

## What it costs the measurement

A call waits up to 5 ms in a service's socket, which counts against Semel in `dispatch_ms`. A reply waits for a sync that may be
10 ms away. About one delay in six at the three quick services is drawn shorter than that wait can be; medians and tails are as before.

## What is left

At 50,000 orders a second the services' loops took 31 µs an order, their journals 6, their compilers 9, the load 17 and the audit 6.
The load now writes orders as bytes (2.3 to 1.1 µs in profiles), and the audit asks for records five times a second, not twenty. Putting the ledger's lines
in the journal would save one sync of two.

## A second attempt

The aim of 35 µs was missed again. What was kept saves about 4% of a service's CPU, which is 1 µs an order and close to the noise.

`ServiceCost`, beside the lab's tests, runs six services at once, each under 80,000 calls a second on 20 connections. Figures are µs a call for the whole
process, over 20 s. The host was busy, and in rounds 2 and 3 other programs took 7% of these cores.

| Build, each with one change | Round 1 | Round 2 | Round 3 | Kept |
|---|---|---|---|---|
| Before, twice in each round | 4.86, 5.03 | 4.62, 4.62 | 4.62, 4.87 | |
| Headers found in one pass | 4.80 | | 4.57 | Yes |
| Netty's leak detector off, as in a node | 4.75 | | 4.75 | Yes |
| "Reuse the lists of the services' timing wheel" | 4.77 | | 4.89 | No; reverted |
| Those three together | | 4.57, 4.18 | 4.62 | |
| Netty's pooled allocator | 4.92 | | | No |
| A tick of 10 ms | | 4.17 | | Only a price: it changes the delays |
| No sync of the ledger | | 4.35 | | Only a price: it bounds the gain from one sync in place of two |

`AuditCost` feeds the audit's checks made-up records of the peak. They took 2.4 to 3.4 µs an order in four runs, 2.1 to 3.1 with huge pages, and 2.2 to 3.4 with compact
headers, so neither option was kept. The guess that misses of the TLB were the audit's cost was not borne out.

At 30,000 orders a second the services' loops took 41 µs an order. The kernel had 8 of them, reading and answering HTTP/2 about 15, the receiver library 9,
and reading bodies 3. Most of that is the product's code. With the load at 14 and the audit at 5, a total of 35 needs a call to cost 2.6 µs. That would take
services with their own HTTP and no receiver library, and the lab would then no longer test that library under load.

## A late shopper

A shopper that was late sent all that was due in one step, and read no answers for seconds. It then reached its limit of open requests, and counted the
rest as refused. It now sends 1,024 a step. The first patch sent 256, but steps are up to 0.75 ms apart, so a late shopper would have slept for about a third of its time (an estimate).

Short steps brought a fault of their own. The pace was read at each step, so a shopper that was still behind when a surge ended would have drawn the rest of the surge
at the normal rate, and those requests would never have existed. The pace is now looked up by each request's scheduled time.

## A third attempt

On a slow host at peak the lab took 81 µs an order: services 49, load 21, audit 10. The aim of 35 was missed a third time.

`ServiceCost` gave these figures, in µs a call, on a slow and busy host. The noise between equal builds is about 0.4.

| Build | Round 1 | Round 2 | A young collection | Kept |
|---|---|---|---|---|
| Before | 7.02 | 6.79 | 5 ms | |
| Waiting replies in arrays, and a server's request that lets go of its headers (not timed apart) | 6.71 | 6.43, 6.81 | 3 ms | Yes |
| And a lease is parsed once for each renewal | | 6.35, 6.24 | | Yes |
| Without compact headers | 6.88, against 6.71 | | | No |
| 48 MB young, to stay in the cache | 7.13, against 6.71 | | 12 ms | No |
| Shenandoah | 7.67, against 6.71 | | Under 1 ms | No |
| Allocation prefetched further ahead | | 6.64, against 6.30 | | No |

That benchmark has no audit, and short delays. So it shows neither the gain from writing over checked segments, which saves a ledger's
sync its metadata and its new pages, nor the collector's gain at payment, where 36,000 replies wait. In profiles of whole runs the collectors went from 3.1 µs an order to 0.8.

A call's 7 µs were 1.3 in the kernel's sockets and sleeps, 1.5 in HTTP/2, 0.9 in the receiver, 1.4 in the rest of the handler and the wheel, 1.3 in the two syncs, and 0.5 in the
compilers. No one method in Java has more than 0.2. Two ways to one sync were worked out and not built:

- **The ledger's lines inside the journal.** The journal would grow three times as fast, and new pages are a third of its cost. That leaves about 0.1 µs a call.
- **A sync only when a waiting reply needs it.** At peak even payment draws a delay under 30 ms once in every tick.

**Wrong guess.** The profile put 4.4 µs an order on releasing a request's memory, and we took that for a cache miss which a pass over the replies would hide. The whole change
gained about 2. A profiler that attaches to a running JVM blames the nearest safepoint of code that is already compiled; `-XX:+DebugNonSafepoints` gave the figures above.

### The load's own tail

The report now gives the send lag. In its first run, on 16 cores that the compilers had filled, **the load sent 5.0 s late at the median, of a wait of 5.6 s**. Its one shopper
got half a core, its fair share among the runnable threads. Shoppers now ask for a higher priority, which Linux grants to root. That change was not timed by itself.

Every shopper draws every arrival and keeps its own, so the draw's cost for an order grew with the rate: 0.7 µs at peak. It now needs no general power, and gives the same customers.

### Whole runs

No run at peak was made. Offered 35,000 a second on 16 cores of a slow host, the lab took 91 µs an order: services 56, load 27, audit 8. Build `8faf95b`, run just before it with its own lab, collapsed
and showed 147. Both filled the cores and met refusals, so the two figures cannot be compared with each other or with the 81 at peak. The send lag was 0.7 ms at the median and 26 ms at p99.

Preloading 9 million customers took 39 s on 16 shared cores. One earlier preload ended at a refusal, so a registration is now repeated for as long as its idempotency key makes that safe.

## A fourth attempt

The aim was half of 75 µs, and was missed. At peak the lab took 76, 76 and 70 µs an order before, and [61, 63 and 64 after](../network/calls-on-a-beat.md#at-the-full-peak).

| Change | By itself, in profiles at 35,000 orders a second |
|---|---|
| A busy shopper steps every 1.5 ms, not every 0.5 | The load went from 23 µs to 14, of which its writes went from 7.6 to 2.5. At peak it went from 24 or 27 to 19. |
| The client no longer flushes a second time with nothing to send | 0.9 of that |
| Services compile in smaller units, as nodes do | Their compilers went from 11 µs to 3.6. The second profile began 12 s later in its run, which explains some of it. |
| Bodies are matched a word at a time, and a token is compared once for each run of calls | Nothing that shows: the services' loops took 34 µs before and 37 after |

A shopper had written nearly every request by itself, since it has a connection to each loop of each node. The arrivals are as before, and a wait still runs from the scheduled send.
So the longer step counts against Semel: the median send lag rose from 0.7 ms to 1.3. **It also saves the nodes about 3 µs in TLS records, which is the lab's gain and not theirs.**

One shopper for 40,000 orders a second was tried too. On a starved host it fell 8 s behind, so a shopper still takes 30,000.

A service's call still costs 4.5 µs without TLS, and no method has more than 0.3. Services with their own HTTP/2 would save about 9 µs an order, by estimate.

## A fifth attempt

A write costs the lab 40 to 55 µs whatever its size, and the services' three syncs 8.4 µs an order. So this attempt makes fewer of both.

| Change | Effect, by arithmetic |
|---|---|
| Replies leave every 10 ms, or 20 at payment and courier, and not every 5 | 0.4 times the writes, which took 11.3 µs |
| A third party syncs every tenth of its median delay | 0.77 times the syncs |
| A shopper has whole groups of the same nodes | Four shoppers write to 8 nodes in a step, and not to 20 |

A delay is rounded to the nearest step, so medians and tails stay. The ledger has the rounded delay, and a follow-on's dispatch runs from there; before, a reply left about 2 ms after the time that the ledger gave.
**Fewer writes also save the nodes reads, which is the lab's gain and not theirs.**

We first assumed that group *g* is led by node *g* mod 5. It is not, so the load asks `Placement`. A customer's number is now its rank, and the audit's shoppers share one table of versions.

The changes were not timed apart. With them and [the cheaper TLS](../network/tls-in-one-array.md), the lab took 59 µs an order at 40,000 a second on 16 cores, and 85 before at 33,000.
That flatters them: the second run was five times as long, so its compilers count for less, and the first was being sampled.

## A sixth attempt

The aim was 30 µs, and was missed. At the peak the lab took 58 µs an order before and 47 after, in profiles on different hosts: services 36 and 28, the load 17 and 15, the audit 4.4 and 3.9.
The workload, the delays, the syncs and the audit's checks are as before.

| Change | By itself |
|---|---|
| Services [read a call where it lies](../network/messages-in-place.md), and use their batches of replies again | `ServiceCost`, now over TLS: 5.26 µs a call to 4.35, with a quarter as many collections |
| A third party's keys lie beside their values, and all of its tables are read at once | Not timed. It matters once a run has filled several tables, which takes 40 s each. |
| The Java client reads a usual answer without a JSON parser | 1.24 µs an order to 0.52, in those profiles |
| It encodes its common headers once | 0.63 to 0.31 |
| The audit reads 128 calls' orders ahead | `AuditCost`: 1.77 and 1.82 to 1.53 and 1.58 |
| Fewer steps to write an order and to read an effect's ID | Not timed. The profile gave them 2.3. |

Of the 47, system calls have 10, the compilers 2, TLS 3, and the receiver library 5. No other method has over 0.8. A total of 30 needs fewer writes and syncs, which would change the delays that the lab promises.

**The lab's long pauses are harmless.** A trace showed pauses of up to 437 ms in the lab, and we feared for the p99. The long ones are the audit's, which times nothing. Even in a collapse the load paused for at most 8 ms.
The services paused for 20 to 80 ms on overloaded cores, and for 3 on free ones, which can touch only the dispatch. `testing/trace.py` now shows the load and the services apart, and leaves the audit out.
