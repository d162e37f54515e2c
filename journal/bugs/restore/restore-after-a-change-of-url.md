# A card was charged twice after a restore, if the url had changed

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** A charge waited unsent in a backup, and was taken later. The `url` changed, the backup was restored, and the second
provider charged too.

**Cause.** An effect of the copy was marked as in doubt at the present address. The log did not hold the earlier one.

**Fix.** From feature level 4 the destination's record holds its address, and a restore keeps that of the copy. An effect in doubt goes to
no other, so it becomes unknown. A copy from an earlier release holds no address, so there the effect is unknown whatever the `url` is.

**Cost.** After such an earlier copy is restored, an operator must settle each keyed effect that it held as unsent, even if the `url` is the same.

**Test.** `RestoreTest.aKeyedEffectOfTheCopyDoesNotGoToAnotherAddress` and `aKeyedEffectOfACopyThatNamesNoAddressIsUnknown`.
