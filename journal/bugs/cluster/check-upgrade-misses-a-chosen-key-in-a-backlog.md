# `check-upgrade` missed a chosen key in a backlog

Status: fixed.

**Found by** an outside check by a model.

**How it showed.** Against b3d71c79, with 6,000 calls on disk only, it found nothing to mend, though one call had a chosen key.

**Cause.** A list reads a summary of each stored call, which had lost the key. So the list made one up from the call's ID, and the check took that form for a key of an old release.

**Fix.** The check asks for each call that is listed with such a key, since a single call is read whole. One that it cannot read counts as unchecked. A summary now keeps the key. The cost is one request for each such call.

**Test.** `CheckUpgradeTest.itDoesNotTrustTheKeyThatAListMakesUpForACallOnDisk` and `EffectSummaryTest`.
