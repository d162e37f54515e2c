# A purge kept a refused message

Status: fixed.

**Found by.** A model, testing real processes from outside.

**How it showed.** After a purge, `semel key show` and every disk still had the whole input of the key's refused message, and the refusal's text. Reading the code then showed three more places: a kept refusal of a call had its path and headers, and neither a message nor a receipt that closed long after the purge asked the stores to erase again.

**Cause.** A purge worked from a list of four kinds of rows, and messages were not among them.

**Fix.** [An orphan](../../decisions/applications/marking-orphans.md) that is refused, before or after the purge, keeps only its names and status. Closing one asks for an erasure. A receipt does not say whose it is, so each that was open at a purge, or was inherited in a group that has purged, asks too. A key that an earlier release purged must be purged again to lose its kept refusals, since nothing says which keys those were.

**Test.** `OrphansTest.noRowKeepsAMarkerThatWasInEveryKindOfValue` and `aMessageOrAReceiptThatClosesLongAfterThePurgeIsErasedThen`.
