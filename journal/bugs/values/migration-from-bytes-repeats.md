# A migration from a record's bytes repeated

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing from outside.

**How it showed.** A jar found a removed field `points` in the stored bytes, credited them and put its class. The field was kept, so each visit credited them again.

**Cause.** A `get` as `byte[]` counted as no read.

**Fix.** It counts as [a read through a map](map-read-drops-kept-fields.md): the write fails until the class names the field in `@JsonIgnoreProperties`.

**Cost.** A run that only logs or copies the bytes fails too, if it writes the record back with unknown fields. The changelog has the step.

**Test.** `SeveralReadsTest.aRecordThatWasAlsoReadAsAMapIsNotRewrittenWithoutItsFields`.
