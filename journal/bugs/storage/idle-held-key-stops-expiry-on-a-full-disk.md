# An idle key's hold stops its group's expiry on a full disk

Status: fixed.

Fixed by [keeping only what a chain has used](../../decisions/storage/kept-records.md), which deleted the mechanism below. `KeptRecordsTest` has its scenario.

**Found by** a model, testing from outside.

**How it showed.** A key with 400 records was busy for a minute, fell idle, and wrote one more. With 28 MiB free and no open effect, other keys' 100 MB expired 33 s late.

**Cause.** The key was [held](../testing/old-order-outlives-its-progress.md), so its new record had to be copied before the watermark could pass it. Copies wait while under 32 MiB are free.

**What is fixed.** A held key's new records go straight into the hold's bucket, and need no copy. A round whose copies were for effects that have closed starts afresh.

**Why the rest stays.** A record that was written before the hold began, and comes due during it, still needs its copy. The group's expiry then waits for room, or for the hold's end. The watermark cannot pass that
record without a write, unless it expires before earlier ones. Two ways out were weighed, and not built. Ending the hold brings back a wrong answer to save a wait. Making small copies regardless is worse than the wait:
a primary cannot tell 28 MiB from under 16 MiB, where backups refuse such an entry, and so all later entries and reads.

**Tried and failed.** [Doing without holds](held-key-keeps-its-overwrites.md) ends it, but brings back an earlier bug that needs no full disk.

**Test.** `BusyKeyExpiryTest.aHeldKeysNewRecordsHoldUpNoOthersOnAFullDisk` and the next. `norDoThoseThatItWroteBeforeItWasHeld` is expected to fail.
