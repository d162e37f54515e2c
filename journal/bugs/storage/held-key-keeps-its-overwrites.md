# A held key keeps every version that it writes

Status: fixed.

Fixed by [keeping only what a chain has used](../../decisions/storage/kept-records.md), which deleted the mechanism below. `KeptRecordsTest` has its scenario.

**Found by** a model, testing [the order of expiry](../testing/old-order-outlives-its-progress.md) from outside.

**How it showed.** A key with 400 records was busy for a minute. It then overwrote 200 records of 200 KB, each with a lifetime of 1 s, for 50 s. The node's folder grew to 376 MiB, and with e92b62ad to 54.

**Cause.** A held key's writes go into the hold's bucket, so that none expires before an earlier one. The store drops old versions there only within one file.

**Tried and failed.** Writing them with their own lifetimes, and copying them as they come due, still grew to 151 MiB, and [stopped expiry on a full disk](idle-held-key-stops-expiry-on-a-full-disk.md).

Doing without holds, and copying a busy key whole in every round, was measured on three real nodes. It ends this bug and that one, and keeps the order. But it brings back
[a key that holds up its group's expiry](busy-key-stops-its-groups-expiry.md), and makes the group refuse commands. Both grow for as long as the key stays busy, so holds were kept.

| A key that is never idle | With holds | Without |
|---|---|---|
| 6,000 small records a second for 180 s: the longest life of another key's record of 3 s | 26 s | 66 s |
| 400 records of 2 KB a second, from 90 s to 215 s: what the primary wrote to its disk | 1.0 GiB | 4.4 GiB |
| The same: answers of 429, beside 2,500 commands | 42 | 651 |
| This page's case | 376 MiB | 42 MiB |

**Test.** `BusyKeyExpiryTest.whatAKeyWritesAfterItFellIdleTakesRoomOnlyForItsLifetime`, which is expected to fail.
