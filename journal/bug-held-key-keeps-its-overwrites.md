# A held key keeps every version that it writes

Open.

**Found by** a model, testing [the order of expiry](bug-old-order-outlives-its-progress.md) from outside.

**How it showed.** A key with 400 records was busy for a minute. It then overwrote 200 records of 200 KB, each with a lifetime of 1 s, for 50 s. The node's folder grew to 376 MiB, and with e92b62ad to 54.

**Cause.** A held key's writes go into the hold's bucket, so that none expires before an earlier one. The store drops old versions there only within one file.

**Tried and failed.** Writing them with their own lifetimes, and copying them as they come due, still grew to 151 MiB, and [stopped expiry on a full disk](bug-idle-held-key-stops-expiry-on-a-full-disk.md). Holds were kept, since the bug before them gave
wrong answers. Doing without them, at the price of copying a large busy key in every round, is left to try.

**Test.** `BusyKeyExpiryTest.whatAKeyWritesAfterItFellIdleTakesRoomOnlyForItsLifetime`, which is expected to fail.
