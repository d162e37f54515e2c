# Commands after a gap ran again after a restore to an earlier time

Status: fixed.

**Found by.** A model, reading the manual's limits.

**How it showed.** The manual admitted it: after `--at` to before a gap in the archive, later commands were not listed, and their retries acted again.

**Cause.** The ledger ended at the first missing entry, although a checkpoint follows every gap.

**Fix.** `StoreBuilder` installs that checkpoint beside the group, and reads on from it. It has the idempotency records and claims of the gap, and its open effects. An effect that began and ended inside the gap has left only its ID, and is listed as `in-a-gap`. The restore still demands `--incomplete`, since it cannot tell an outage, in which no call left, from lost objects.

**Test.** `RestoreFindingsTest.theLedgerGoesOnAfterAGap`.
