# Admit as fast as owed work is done

Status: in force.

## The problem

[Admission on credit](admission-on-credit.md) steered by the age of owed work and a remembered rate. In an overload it meant to stay 230 ms behind, and real loops were up to 1.8 s behind.
Two profiles at the peak, one of them overloaded, showed that the lateness is what costs, and not the refusals. Ticks rose by 4.6 µs an order, outcomes by 7, the store by 4.7 and the collector by 4. Nothing on a refusal's path was among the 90 frames that had grown most.
It also refused once its queue held 0.7 s, which a burst reaches on a slow host.

[Admission by debt](admission-by-debt.md) had the right signal, but took time from requests from the first millisecond of debt, and so made clients wait in a burst. It also had to count calls and outcomes in the outbox, and guess their cost.

## The rule

Owed work is done in order. So the *debt* is just the requests that have run since its oldest part fell due, and those that drop out of that count are *paid*. That needs only the age, and no cost.

| | |
|---|---|
| While owed work is less late than half of the *aim*, requests get all the time that they want | So a burst that the loop can carry never waits. |
| After that, a turn runs *paid* × (2 − debt ÷ aim) requests | The debt is measured in the time that it would take to pay. |
| The aim is 500 ms, and 50 in an overload | |
| An overload begins when the queue holds 3 s of work and grows | 0.7 s are enough if it has grown faster than time passes, or has stood for 8 s. |
| It ends after a second with few refusals | Meanwhile a request that a turn leaves over is refused after 4 ms. |

**Why it is stable.** The debt changes by what is admitted less what is paid, which is *paid* × (1 − debt ÷ aim). That is a first-order system with no delay, whose rest point is the aim.
The rule holds requests back only while owed work waits, so a wrong estimate never idles the loop: the debt drains, and the first row applies again. The overload is one deadline, which an idle loop passes without any review.

Gone are the usual rate, the credit, the rate that a moving or new primary brought along, the cluster's rate for a group, the swamped state, and the patience that doubled.

## In the model

`AdmissionTest` kept all its limits. Its script for a group that moves no longer announces a rate, which makes it stricter. Credit fails its two new scripts, a burst and an overload that must leave owed work prompt.

| At three times the capacity: goodput; p99 of the admitted; owed work's lateness, in ms | Credit | By payment |
|---|---|---|
| A calm host | 95%; 34; 273 | 95%; 41; 100 |
| Late work is dearer | 85%; 34; 292 | **92%**; 41; 116 |
| One turn in four loses 3 ms | 83%; 66; 327 | 85%; 69; 198 |
| Or 10 ms | 70%; 139; 472 | 72%; 171; 503 |
| Requests cost far less than their calls | 94%; 31; 278 | 95%; 38; 95 |
| Runs that fail, with three seeds, of the scripts that both have | 3 of 63 | 0 |

| Draft | What failed |
|---|---|
| A window: admit until the debt reaches its aim | Admissions came in the bursts in which payments do, and a quiet group was refused 20 times in 10 s. The proportional rule refuses it never. |
| No limit until owed work is as late as the whole aim | A sudden overload was not refused within a second. |
| One patience of 1.2 s | The burst was refused, and a load of 110% kept a queue of 0.7 s. |
| An overload that ends after half a second | At 110% it ended by chance, and the queue grew again. |
| Turns up to 16 times as long on a crowded host | The model passed. Real loops with a fifth of a processor took four turns a second. The limit is now 3. |

## What each part earns

Each was switched off by itself in the model, with three seeds.

| Without | What fails |
|---|---|
| The smaller debt in an overload | Goodput is 75% where late work is dearer, the p99 is 104 ms, and refusals outlast a slow spell |
| The larger debt otherwise | A noisy host refuses at 80% of its capacity |
| The longer patience for a burst | 1.5 times the load for 5 s refuses a quarter of it |
| The end of that patience after 8 s | A load of 110% waits for 2.5 s |
| The grace after a take-over | A node's first groups are refused while their code is compiled |
| Longer turns when late | Refusals outlast a slow spell in one seed, and a noisy host loses 3% |
| Longer turns when waiting for a processor | A noisy host serves 65% for 73 |
| Outcomes before calls | The p99 is 68 ms, and refusals outlast a slow spell |
| The least used group first, in an overload | A quiet group is refused 800 times |
| The latest group first, otherwise | Nothing here. It stays for [a real run](admission-on-credit.md#what-failed), whose uneven groups the model lacks. |
| Ending an overload despite a few refusals | Nothing here. It stays because the model has no retries, and a real host's hiccups would each renew the overload. |

So no further part could be deleted.
