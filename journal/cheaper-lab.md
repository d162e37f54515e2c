# A cheaper lab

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
