# A key that was never idle held up its group's expiry for longer and longer

Status: obsolete since [Keeping only what a chain has used](../../decisions/storage/kept-records.md).

**Found by** a model, testing from outside.

**How it showed.** One key wrote 6,000 records of 3 s each second, with overlapping effects. The 3 s records of other keys lasted 25 s, then 87 s, then over 145 s.

**Cause.** Since [a third effect keeps a record](../effects/third-effect-misses-a-record.md), the expiry watermark waits until a busy key's due records have been
copied. They were searched at 256 in each 100 ms, however idle the node was. Above that rate, each round found more due records than the last.

**Fix.** The fixed rate is gone. A search takes 8,192 records at a time, reader threads fetch up to 1,024 at once, and the loop copies them while it has time and the log has room. The group ticks every
10 ms meanwhile.

**Cost.** Copying comes in bursts, which take reader threads and some of the loop's time. The group's expiry still
waits for it.

**Tried and failed.** Letting the loop read the store's cached rows itself. At 20 µs each, 2 ms a tick copied only 7,000 a second.

**Test.** `BusyKeyExpiryTest.copyingItsManyRecordsHoldsUpNoOthers`.
