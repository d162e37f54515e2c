# A release forgot to ask for the address check

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** After an incomplete restore and one change of primary, `release --all --retries-over` succeeded without `--addresses-checked`.

**Cause.** A destination's new number took the reason of the last destination's hold, whatever that was. The right reason was only on the retired number, which a later primary drops once it has no work.

**Fix.** The restore writes each new number with its own reason. A destination that is declared later gets the reason for its own kind.

**Test.** `RestoredKeysTest.theAddressOfAKeyedDestinationIsToBeCheckedUnderEveryPrimary`.
