# The findings listed a charge that no service had got

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** After a second restore with `--at`, a paid order's one charge was listed for refund. After a third it was listed three times, under three IDs.

**Cause.** All that a later history had emitted was listed as dropped, even an effect that took its answer from a ledger, or that an operator resolved without a call.

**Fix.** An effect that began answered or unknown is listed only if it was repeated. If the call that it stands for may be in no part of the archive that is read, it is listed as `open`. A call that a later history could still send is listed once that history has been read, with its last state.

**Test.** `RestoreFindingsTest.aCallIsListedOnceThoughLaterHistoriesTookItsAnswer` and `aWithdrawnCallThatALaterHistoryMadeIsNotListedAsWithdrawn`.
