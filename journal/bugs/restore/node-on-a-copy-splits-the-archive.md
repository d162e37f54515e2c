# A node on a copy of the archive split it

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** One node restarted with an old copy at its `url`. Every status was green, the original counted as complete, and after a restore 8 of 20 at-most-once calls went out twice.

**Cause.** The gate compared only the archive's ID, which a copy shares.

**Fix.** The log names the archive's origin too. A volume's clone shares even that, so a primary also needs a majority to have found a token that it stored. See [the decision](../../decisions/restore/the-named-storage.md).

**Tests.** `ArchiveGateScriptsTest.aPrimaryOnACopyLetsNothingLeave`, with a copy and with a clone.
