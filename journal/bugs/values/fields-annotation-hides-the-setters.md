# A field's annotation hid its setter's

Status: fixed.

**Fixed** by [a closed set of types](../../decisions/values/closed-set-of-types.md). `put` takes no bean any more, and says so; `tx.toJson` stores one with no read-back (`RecordsReadBackTest`). The rest of this page is from when it was open.

Open, for a pattern.

**Found by** a model, testing the read-back's fixes from outside.

**How it showed.** A field had `@JsonSetter("note")`, and its setter `@JsonSetter(nulls = AS_EMPTY)`. A `put` of a null got 500. No release has this.

**Cause.** [Only the first annotation of a kind counted](setters-format-overrides-the-fields.md), in the order for writing. Jackson reads by the setter's.

**Fix.** Each of them may excuse a change, except a format. A setter's pattern beside a field's format that has none still gets 500.

**Cost.** None.

**Tried and failed.** Taking the first format that has a pattern confirmed a time that was written in one zone and read in another.

**Test.** `AccessorsTest.aSettersAnnotationCountsBesideTheFields`, and `soDoesItsPattern`, which is expected to fail.
