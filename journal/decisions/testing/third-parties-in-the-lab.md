# Third parties in the lab

Status: in force.

Every destination of the benchmark was fenced, but real payment providers take an idempotency key. So the cost of the path
that most users take was unknown. `--third-party` makes payment and courier such services.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| How the audit knows that a service has no views | It is told, by the same option. A call with no view is a violation anywhere else. | Believing the ledger. A fenced service could then excuse itself from the check of views. |
| Where keys are kept | In the service's journal, which commits with its ledger; in memory as 16 bytes each, in fixed tables that are dropped whole | Rebuilding them from the ledger, which the audit deletes as it goes. A map of strings: 10 minutes at peak are 48 million keys. |
| Their lifetime | 10 minutes, which outlasts the 5-minute outage | A day, as at Stripe. No run could fill it, but a long one would fill the heap. |
| The destination's settings | A fenced one's: HTTP/2, a timeout of 5 s, 65,536 calls in flight | A third party's defaults. 64 groups of 64 calls, at a mean delay of 0.42 s, make under 10,000 charges a second. |

A key is known by 64 bits of its SHA-256. Two of 48 million share those once in 16,000 lifetimes. The second then gets 400,
and the audit reports its call as lost, so a collision cannot hide a fault.

## The first figures

Single runs on 16 cores of a host whose other 16 were overloaded. No run was held, and every audit was clean. Figures are µs an order on all five nodes.

| Offered | Run | Settled | Loops | Compilers | All | Bytes to a backup |
|---|---|---|---|---|---|---|
| 30,000 | Reference | 30,800 | 174 | 73 | 327 | 624 |
| | `--third-party` | 19,200 | 182 | 263 | 541 | 835 |
| | `--app plain` | 25,500 | 171 | 203 | 475 | 603 |
| 15,000 | Reference | 15,000 | 290 | 52 | 446 | 706 |
| | `--third-party` | 15,000 | 384 | 177 | 678 | 1,013 |
| | `--app plain` | 15,000 | 391 | 186 | 708 | 683 |

The loops at 15,000 are the fairest comparison: 1.32 and 1.35 times the reference. An overloaded loop works in larger batches, which
hides the difference at 30,000. Both variants were still compiling after the warm-up, and had view changes.

| Cost at 15,000 | µs an order |
|---|---|
| A third party's call is written to its socket alone, because its deadline has just been checked | 18 |
| Every reply is parsed as JSON and matched against the rules | 6 |
| The connection's state is asked of the kernel before each call | 4 |
| The plain application's handlers and JSON, against 24 | 89 |

Marks probably explain why compression rose by 13 µs and replication by 20, but the noise was as large.
