# A sequence whose handler set a timer drained in square time

Status: fixed.

**Found by** an outside check by a model, in the change that [treats storing as emitting](../../decisions/applications/storing-is-emitting.md). No release had it.

**How it showed.** One key had 50,000 queued events, and their handler moved an idle timer. Each event took 1,214 ms of the node's CPU, and 15 left in 20 s. On c083cef6f each took 6 ms, and 403 left.

**Cause.** A timer that follows a stored effect pins its whole key. Each outcome made that pass afresh, and it covered the queue's own records.

**Fix.** The pass leaves out the libraries' records, and a primary remembers it for ten minutes, in `PinnedKeys`. In that time each run of the key pins what it writes, so a timer that is due within the pass's bucket needs no other. The price is that those records last as long as the first timer's do.

| Other option | Why not |
|---|---|
| Only leave out the libraries' records | A key with many records of its own would still pay for them at each event. |
| A row that pins the whole key | Every write with a lifetime would look for it, and one timer of a year would keep all of that year's records. |

**Tests.** `StoringIsEmittingTest.theTimersOfAQueuesOutcomesShareOnePassOverTheKey` and `aTimerFindsTheRecordsThatWereWrittenSinceThatPass`.
