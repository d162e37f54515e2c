# Effects gained a type ID unannounced

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** An unchanged jar sent `Map.of("source", card)` to a provider, and the body now had the card's type ID. The changelog had no step for that.

**Cause.** [Type IDs are written wherever an object stands](list-of-sealed-values-loses-types.md). That cost was recorded only in the journal.

**Fix.** The changelog has the upgrade step, and the manual the rule. The bodies stay as they are, since a reader of a list cannot tell its kinds apart without the IDs.

**Cost.** Such a jar must be checked before the upgrade.

**Test.** `RecordsReadBackTest.sealedValuesKeepTheirTypesWhereErasureHidesThem` shows the rule, and the step that leaves the ID out.
