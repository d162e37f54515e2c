# A record expired while its key had an open effect

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A slow effect kept a record past its lifetime. A second command on the key emitted an effect without reading the record. The first effect
closed, and the second one's handler found the record missing.

**Cause.** An effect held the expiry watermark at its command's time, which was after the record's. Only the overdue records that a command had read were
extended.

**Fix.** At first the watermark moved in two steps, which kept the record for a second effect and not for [a third](../effects/third-effect-misses-a-record.md).
The fix for that one covers both.

**Test.** `ExpiryTest.aRecordThatOneEffectKeptIsKeptForAnEffectThatBeganMeanwhile`.
