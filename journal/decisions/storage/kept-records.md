# Keeping only what a chain has used

Status: in force.

## The problem

An open effect kept every record of its key. A busy customer is never without one, so none of its records expired, and rounds copied them into later buckets again and again.
That cost 25 to 35 µs an order once records expired, took 965 lines, and caused three open stalls. A timer would have made it last for months.

## Options

| Option | Verdict |
|---|---|
| Write a busy key's new records into a long hold at once | An earlier experiment cut the readers from 25 µs to 2, but the records stay, and so do the rounds |
| A row in the index by due time for each effect's renewal | Two more writes for each effect, although nearly all close within a second. Not built. |
| Store no names, and renew the whole key of whatever has waited an hour | No bytes on the usual path. But one unknown charge of the busiest customer would still keep all of its orders. |
| **Each effect holds the names that its chain has used** | Chosen |

## How it works

The watermark stops at the time of the oldest command whose chain still waits. A run that goes on to wait moves the records that it read past that time, if they were due before it.
So as a rule nothing is copied. Only when the watermark has lagged for an hour does one pass renew the named records.

The names are bounded at 1 KiB, since a chain that polls could gather them without end, and 64 effects would each hold them. Beyond that the field is left out, which means the whole key.
Effects of older data have no field either, so they need no code of their own.

## Timers

A timer may wait for months, and there may be a hundred million, so neither the hold nor an hourly pass can serve them.

| Option | Verdict |
|---|---|
| Extend the records to the due time when the timer is scheduled | A later command's write would shorten their lives again |
| Never let a write shorten a life | It misses a name that was absent or permanent, such as the payment that a callback has yet to record |
| One row for the key, with a time | A key that always has a timer would keep everything again |
| **Extend them, and give each name a pin that later writes obey** | Chosen. A write looks for its pin only if some pin of the group outlasts it, which a short time-out beside a long retention never does. |

A timer that is late or stuck holds the watermark as an effect does.

## The price

In `testing/primary-cost/run` with the plain jar, an order logs 751 bytes in place of 727, and allocates about 2 KB more. Building the names is 1.3% of the primary's profile.
Its time was 0.92 of the old, on a busy machine where equal builds differ by several percent. That run ends before anything expires.

## What went wrong, or nearly

- Pins were committed after their own tests but before a run of the simulator, which then lost updates in 5 of 42 seeds. They looked a record up a second time, which moved its row in memory, and the write went to the abandoned copy. "Keep a write whose row another reference has moved" mended that in the index, for every caller. The same look-up could also start to fetch a row that the run then wrote, which halted a node in 2 of 600 seeds, so it is gone.
- A chain's branches share the rows that count its calls, and a branch that waits cannot name what its sibling writes later. A lost count would give a new call an old key. So a renewal also searches each key for those rows.
- Older data's records lie just past the watermark, and not past their command's time. Inherited chains therefore hold the watermark where it is, until they end or are renewed.

## Tests

`KeptRecordsTest` replaces the tests of the rounds, whose promise is gone. Planted mistakes 40a and 40b leave out the names and the hold.
