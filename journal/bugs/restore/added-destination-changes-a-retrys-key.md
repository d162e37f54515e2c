# A destination that was added in the lost time changed a retry's key

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** With `stable-names`, the retry of a lost order charged the card a second time, under another key. An unrelated destination with a `key-lifetime` of 7 days had been added after the archive's end.

**Cause.** A generated key hashes the length of its period, which comes from the node's present settings. Nothing recorded the length that the lost history began with.

**Fix.** A primary logs the length, and leaves the restored one in place until the release. If it differs from the node's, or an earlier release has logged none, a retry's keyed calls become unknown. A length that was changed and changed back in the lost time leaves no trace, so the manual still asks for that.

**Test.** `RestoredKeysTest.aRetryIsHeldIfThePeriodsOfKeysHaveChangedTheirLength`.
