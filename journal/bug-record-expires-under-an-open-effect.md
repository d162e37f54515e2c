# A record expired while its key had an open effect

**Found by** a model, testing from outside.

**How it showed.** A slow effect kept a record past its lifetime. A second command on the key emitted an effect without reading the record. The first effect
closed, and the second one's handler found the record missing.

**Cause.** An effect held the expiry watermark at its command's time, which was after the record's. Only the overdue records that a command had read were
extended.

**Fix.** The watermark moves in two steps. It takes the oldest open effect's time as its goal, and goes there only when the effects that were open then have
closed. When it passes stuck effects by extending their keys' records, it includes the effects that began while a slow one was open.

**Cost.** Records stay for up to two more lengths of an ordinary effect, which is a few seconds.

**Tried and failed.** Holding the watermark wherever it stood at each command never lets it move while effects overlap. Doing that for each key keeps every
record of a busy key for ever. So the chain ends after two links: [a third effect](bug-third-effect-misses-a-record.md), whose command ran after the first had closed, keeps the record only if that
command read it.

**Test.** `ExpiryTest`: `aRecordThatOneEffectKeptIsKeptForAnEffectThatBeganMeanwhile`, and `aKeyThatAlwaysHasAnEffectOpenStillLosesItsOldRecords` for the other
side.
