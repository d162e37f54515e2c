# Noticing every restore of a receiver

Status: in force.

## The problem

Two scripts with real nodes showed a restored receiver that raised no alarm.

- An operator gave up effect 2. The restore then lost only effect 1. One number, `acceptedAbove`, excused every sequence up to the one given up, for good.
- A receiver booked a courier, answered `in-progress`, and was restored to before its reservation. The next repeat booked a second courier.

## A given-up effect

| Option | Trouble |
|---|---|
| A new field in `closed` that lists the given-up sequences | Receivers that exist would ignore it, and raise a false alarm or none. |
| Drop the one number once the receiver has closed the effect | No format change, but it leaves the likeliest case: the receiver is down, an operator gives an effect up, and it comes back restored. |
| Keep the given-up ranges in the destination's record | Every change rewrites the record. Scattered give-ups during an outage cost the square of their number, and a cap would be a hole again. |
| A set of excused sequences, changed by its own step | Chosen. |

The wire protocol did not change. Excused sequences go in `closed` calls of their own, whose `acceptedAbove` covers them, and all others with
`acceptedAbove` 0. A sequence leaves the set when the receiver has closed it, so the set is nearly always empty.
`clear-alarm` and a restored log use the same set. That also ended a second hole: a cleared alarm used to excuse, for good, effects that were still open.

## A lost reservation

The first guess was to count an `in-progress` answer in `semel-acknowledged`. It is wrong twice.

- `JdbcReceiver` answers `in-progress` for a transaction that has not committed, and its *highest* does not include that. Every slow transaction would have raised an alarm.
- Calls arrive out of order. If a later sequence is in the backup, a lost reservation looks exactly like one that was given back.

So the sender believes only what a control reply shows, which is durable. It holds the receiver to the highest sequence that it has shown, which works with every
existing receiver and passes the script. For the second point, a receiver now counts its reservations, and shows the count beside *highest*.
A mark for each released effect would not do, since an effect can be released, reserved again and then lost.

Effect calls need no new header. A restored process has a new clock, so it takes nothing until a fence has renewed the lease, and the sender checks that reply first.
The count is logged only after an `in-progress` answer. Logging each change would add two steps a second for every busy group and destination.

What stays unnoticed is a reservation that no reply had yet counted. The sender cannot tell that from a call that never arrived.

## What was checked

| | Mistake | First failing seed |
|---|---|---:|
| 26b | A give-up excuses every earlier effect | 153 |
| 26c | Reservations are not counted | 392 |

Random backups seldom lose only an effect below *highest*, so a fault now takes the backup just before a late call. The first version of the new rule failed a
correct run, seed 2766: the reservation was in the backup, and only the service's own record of its action was lost. The rule then asked for a call that
arrived after the backup, and missed 26c in 5,000 seeds, because the call that sets off the backup has arrived just before it. It now asks for a reservation that the backup lacks.

## As built in 2.0.0

The sender asks for `reservations` with every renewal of its lease, and within a quarter of a second of an `in-progress` answer. It logs every count that has risen, so that later primaries know it too. `closed` with `acceptedAbove` shows lost effects that *highest* hides, because calls arrive out of order. The sender lists sequences that may be untaken in calls of their own, until one has succeeded.

No renewal covers a call whose lease is on another clock: the store may have been restored since, and the sender checks that for each destination before it grants a new lease. A repeated dry run flips a bit of the cluster's name so that no remembered lease covers it. A call that gets `lease-expired` is sent again even if it is cancelled, since a proxy may hold a copy.
