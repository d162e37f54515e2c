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
| The aim is 500 ms | It is 50 in an overload, and once the queue has stood for a second. After a take-over it is twice as much, as credit allowed then. |
| An overload begins when the queue holds 3 s of work and grows | 0.7 s are enough if it grows faster than the loop was serving, or has stood for 8 s. |
| It ends after 400 ms of keeping up, with no refusal between | Meanwhile a request that a turn leaves over is refused after 4 ms. |

**Why it is stable.** The debt changes by what is admitted less what is paid, which is *paid* × (1 − debt ÷ aim). That is a first-order system with no delay, whose rest point is the aim.
The rule holds requests back only while owed work waits, so a wrong estimate never idles the loop: the debt drains, and the first row applies again.

Gone are the usual rate, the credit, the rate that a moving or new primary brought along, the cluster's rate for a group, the swamped state, and the patience that doubled. Admission has 16 constants for 17, so it is hardly smaller.

## In the model

`AdmissionTest` kept all its limits. Its script for a group that moves no longer announces a rate, which makes it stricter. It has five new scripts. Credit fails the two that it was given: a burst, and an overload that must leave owed work prompt.

| At three times the capacity: goodput; p99 of the admitted; owed work's lateness, in ms | Credit | By payment |
|---|---|---|
| A calm host | 95%; 34; 273 | 95%; 41; 119 |
| Late work is dearer | 85%; 34; 292 | **92%**; 41; 101 |
| One turn in four loses 3 ms | 83%; 66; 327 | 85%; 66; 157 |
| Or 10 ms | 70%; 139; 472 | 73%; 143; 297 |
| Requests cost far less than their calls | 94%; 31; 278 | 95%; 38; 119 |
| Runs that fail, with three seeds, of the scripts that both have | 3 of 63 | 0 |

| Draft | What failed |
|---|---|
| A window: admit until the debt reaches its aim | Admissions came in the bursts in which payments do, and a quiet group was refused 20 times in 10 s. The proportional rule refuses it never. |
| No limit until owed work is as late as the whole aim | A sudden overload was not refused within a second. |
| One patience of 1.2 s | The burst was refused, and a load of 110% kept a queue of 0.7 s. |
| An overload that ends after half a second | At 110% it ended by chance, and the queue grew again. |
| Turns up to 16 times as long on a crowded host | The model passed. Real loops with a fifth of a processor took four turns a second. The limit is now 3. |
| An overload that ends after a second with few refusals | It passed, and was on real nodes for the run below. A host that stalls every second renewed it for ever, though the cores sufficed. |
| Ending it sooner by any time with little debt | At 110% it ended by chance. At 93%, the debt that then grew made work dear enough to begin the next overload, for ever. A queue that has stood for a second now ends the debt. |
| A surge is a queue that holds more work than it is old | A slow spell looked the same. In the run below, loops refused at a third of the peak after a stall. |

## On real nodes

Both rules took turns in one run of five nodes at full size, with a clean audit. Its host withheld 4.2 cores on average in each part, and up to 13, so the peak itself was at its limit. The load fell up to 18 s behind its schedule, and offered about 150,000 orders a second.
This was the draft with the first and the last of those three faults, which were mended only in the model.

| | Credit | By payment, before and after |
|---|---|---|
| Orders settled a second | 83,500 | **89,200 and 90,700** |
| A refusing loop's longest queue in a usual second | 195 ms | 11 ms |
| Its latest owed work in a usual second | 559 ms | 379 ms |

So lateness fell far less than in the model. The host's stalls set that figure, and a loop that waits for processors aims at up to 150 ms.
The run says nothing about a burst, or about recovery. It also showed loops of one node far from even: one refused thousands a second while its neighbours refused none. With 13 groups on four loops, one has a third more than the rest.

The rule as it stands, but for the larger aim after a take-over, then ran `chaos --scenario overload` on 32 cores of a calm host. Each column is one run, with a clean audit.

| | Credit | By payment |
|---|---|---|
| Orders settled in the 30 s of the overload | 126,700 | **139,400** |
| Admitted commands at p99, where 50 ms are allowed | 107 ms | **57 ms, which still misses** |
| A 429 at the median | 18 ms | 23 ms |
| Refusals end after | 1 s | 1 s |
| The ten seconds before, at a little over the capacity | About 3,800 attempts refused a second | None; the slowest waited 1.1 s |

Three nodes on 12 cores then ran the final rule at 22,000 orders a second, which is about 60% of what they can settle. It is one run with a clean audit, and no control.

| | |
|---|---|
| 1.5 times the load for 5 s | No 429. The longest wait was 262 ms, and the next second was normal. |
| Four busy threads for 6 s | No 429. The longest wait was 1,040 ms, and the next second was normal. |
| 2.8 times the load for 12 s | About 36,000 settled a second. Refusals ended 10 s after it did, within a second of the load catching up with its schedule, which it had trailed by 4 s. |

Refusing before a body is read was not built. By the two profiles a refusal costs about 5 µs, most of it TLS and HTTP/2, which an early refusal would pay too.
Reading sockets is still bounded only by [the 50 ms for floods](floods.md). Connections that name no loop no longer go to the replication loop.

## What each part earns

Each was switched off by itself in the model, with three seeds, in the draft that ran on real nodes.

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
| Ending an overload despite a few refusals | Nothing, so it is gone |
