# An enum's creator overwrote a newer constant

Status: fixed.

**Found by** a model, testing from outside.

After a rollback, a change of a note stored `UNKNOWN` over `DISPUTED`.

**Cause.** Only the fallbacks of annotations counted as a partial read, and not those of a `@JsonCreator`.

**Fix.** A constant, also as a key, holds its stored text only if that is its name, its JSON or an alias, in any case. Asking the creator for its fallback with a made-up text was rejected: it misses one that maps by prefix.

**Test.** `NothingIsDroppedTest.aCreatorsFallbackHoldsOnlyAPartOfAConstant`.
