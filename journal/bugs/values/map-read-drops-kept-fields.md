# A read as a map dropped the kept fields

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, reading the code.

**How it showed.** An older jar read a record as a `Map`, read it as its class, and put that back. Every field of the newer jar was gone.

**Cause.** A field that the run has read through another class counts as [migrated](kept-field-goes-astray.md), and a map has every field.

**Fix.** Only a field that a class declares counts as migrated. If the run has seen an unknown field in a map or an `Object`, writing it back or moving it fails.

**Cost.** Such a run gets 500 until the class knows the field or names it in `@JsonIgnoreProperties`. Keeping the field would make a handler that migrates it through a map do so at every command.

**Test.** `SeveralReadsTest.aRecordThatWasAlsoReadAsAMapIsNotRewrittenWithoutItsFields`.
