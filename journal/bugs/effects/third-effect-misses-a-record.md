# A record expired under the third of a chain of overlapping effects

Status: obsolete since [Keeping only what a chain has used](../../decisions/storage/kept-records.md).

**Found by** a model, while fixing [the case of two effects](../storage/record-expires-under-an-open-effect.md).

**How it showed.** A key had an effect with a handler open throughout: three in turn, each begun before the last had closed. The first two handlers found
a record that was past its lifetime, and the third did not. The manual promised that a record stays while its key has such an effect.

**Cause.** The expiry watermark waited for the effects that were open when it took its goal, and for no later ones.

**Fix.** It still waits only for those, so no key holds it for long. But if one of them closes while its key has a later command's effect open, that key's
due records are written again with longer lifetimes before the watermark moves. So is a due record that a handler reads under such a later effect. Every
other due record belonged to an idle key at some moment, and has not been seen under an effect since. No format changes. The test kit follows the same rule.

**Cost.** A key that is never without such an effect keeps all its records, as [one with a stuck effect](../storage/stuck-effect-keeps-a-busy-key.md) does, and
they are copied again and again. Each of n due records gains n seconds, and one more for each KiB, up to the idempotency retention, an hour, or [twice its key's busy spell](../storage/often-idle-key-keeps-its-records.md). So the copying grows far more slowly than
the key, but its records may stay that long after it falls idle. Copying waits for memory and disk, and commands get 429 when the disk is short, which makes
the key idle. While a group has such a key, its other records expire up to two checkpoints later. Each effect with a handler costs two updates of a small table.

**Tried and failed.** Holding the watermark for every later effect stops expiry in the whole group. Weakening the manual was no fix.

**Test.** `ExpiryTest.soItIsForAThirdThatBeganWhileTheSecondWasOpen`, `BusyKeyExpiryTest` and `SandboxTest.soDoesACallThatBeganWhileAnotherWasOpen`.
