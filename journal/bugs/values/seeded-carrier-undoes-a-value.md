# A map that began with defaults undid an older jar's value

Status: obsolete since [Refuse a value that needs a guess](../../decisions/values/no-guessed-values.md).

**Found by** a model that tested ca80ad7e from outside. No release had it.

A class put its other fields into a sorted map that already had a default for `limit`. The stored 50 then read as the older 100.

**Cause.** [A fix of the fields' order](sorted-carrier-undoes-an-older-jars-value.md) knew names by their identity, and the map kept its own literal key.

**Fix.** That fix is undone.

**Test.** `CarriedOrderTest.aCarrierThatSortsItsMapOverDefaultsUndoesNoValue`.
