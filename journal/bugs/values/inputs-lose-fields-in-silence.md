# Inputs lost fields in silence

Status: fixed.

**Found by** a model, testing from outside.

Four inputs got 200: a misspelt field beside an unwrapped part, a missing field of a class that is no record, repeats in a set, and the keys 7 and 007.

**Cause.** Those checks ran only for stored records, or only for Java records.

**Fix.** They run for inputs too. Lost entries also fail an event. An outcome's set may still drop repeats, since failing there would strand work that is committed.

A jar whose input is no record is [now refused](../../decisions/values/no-guessed-values.md), so the script that found this no longer starts. With a record in that class's place it passes.

**Test.** `NothingIsDroppedTest.anInputIsReadWholeOrRefused`, and `InputClassesTest`.
