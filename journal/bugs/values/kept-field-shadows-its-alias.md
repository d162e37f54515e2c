# A kept field shadowed its alias

Status: fixed.

**Found by** a model, testing [the keeping of unknown fields](older-jar-drops-fields.md) from outside.

**How it showed.** A newer jar renamed `tel` to `phone`, with an alias. The older jar confirmed a new `tel`, and kept `phone`. The newer jar's bean then read the old number, and its Java record never bound again.

**Cause.** Records had no rule for a field that stands under two of its names.

**Fix.** A jar writes its own fields before those that it keeps, so the first name holds. An unset value gives way, since that is what the older jar read for the missing field.

**Cost.** An older jar cannot clear such a field, and one whose class gives it an initial value stores that. Build e92b62ad let the last name hold, and the changelog says so. An object whose class has an alias is buffered as it is read.

**Test.** `PartlyKnownRecordsTest.aRenamedFieldHasWhatAnOlderJarLastSetUnderItsAlias`.
