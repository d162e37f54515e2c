# A list of a key's records named an op at which some had expired

Status: fixed.

**Found by** the simulator's seed 8011441 at 6aeebc5d.

**Cause.** `KeyRecords.list` read the records, and then sealed the open entry. The seal moves the expiry watermark, so the op that the list named no longer had all of them. The records were right a moment earlier.

**Fix.** It seals first. With that change alone the seed is clean at b3d71c79.

**Test.** `FeedTest.aListLacksARecordThatExpiresInTheEntryThatItNames`.
