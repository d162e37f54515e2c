# Lateness keeps an overload going

Status: replaced by [Admit as fast as owed work is done](admission-by-payment.md).

## The problem

Three of six runs at the peak tipped into a state that lasted: an order cost 292 to 309 µs in place of 232 to 244, and 5 to 9% were refused. A run at half size was sampled in that state.

| µs an order | Calm | Tipped |
|---|---|---|
| The store's writers | 17 | 42 |
| Of that, unpacking open effects, and writing and rewriting their pages | Under 3 | 14 |
| The collector | 4 | 10 |
| Logging late answers | | 1.4 |
| Spilling and loading effects, which was our guess | | 0.7 |

Every replica stores each effect that is open at a checkpoint, so late effects make orders dearer. [The credit](admission-on-credit.md) settles where its factor times its slack is 1.
With a factor of 1.5, an overloaded loop stayed a third of a second behind, and never earned the cheaper price again.

## The options

`ModelCluster` now has that cost: half as much again for each second of lateness. It runs at 95% of its capacity, with 4 s at half speed.

| Factor in an overload | Standing lateness | Refused from 15 to 35 s later, of 95,000 | Goodput at three times the capacity |
|---|---|---|---|
| 1.5 | 333 ms | 10,484 | 80% |
| **1.3** | 231 ms | 2,574 | 84% |
| 1.2 | 167 ms | 0 | 87% |
| 1.15 | 130 ms | 2,906, with a p99 of 521 ms | 89% |
| 1.0 | 50 ms | 1,468, with a p99 of 481 ms | 91% |

We first chose 1.2. Two older tests then failed, because the usual rate recovers more slowly from a sudden threefold load: goodput on a noisy host fell to 69%, and a quiet group had four refusals.
Shortening the slack to half a second failed the first of them too. Keeping 1.5 while most requests are refused, and 1.2 otherwise, passed all and ended the refusals at 95%, but takes a third factor.
With 1.3 they end at 93%, where 1.5 still refuses 8,460.

**The gain is shown only in the model.** In a real run at 54,000 orders a second on 16 cores, 1.5 and 1.15 took turns for 15 s each. They settled 52,600 to 56,300 and 50,700 to 54,600 a second, on a host too noisy to tell them apart.
One run of `overload` with 1.2, also on a noisy host, lost no goodput. It missed the same two limits as with 1.5: a p99 of 122 ms against 134, and refusals for 6 s against 8.

The cause would go if a checkpoint left out the effects that later committed entries have closed. A checkpoint would then no longer be the state at its op, on which snapshots and the archive rest, so that was not built.
