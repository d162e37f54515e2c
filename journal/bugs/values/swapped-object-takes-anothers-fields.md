# An object that replaces another takes its unknown fields

Status: fixed.

**Fixed** by [a closed set of types](../../decisions/values/closed-set-of-types.md). A run that has met an undeclared field can neither replace nor delete that record (`UndeclaredFieldsTest`). The rest of this page is from when it was open.

Open, for one case that has no fix.

**Found by** a model, reading the code.

**How it showed.** An older jar ran `previous = current; current = next` on a record that a newer jar had written. The fields that it did not know stayed
under their old names, and so passed to other objects.

**Cause.** Only JSON trees were compared, and in those an object that replaces another in a field looks like that one, edited.

**Fix.** An unknown field belongs to the instance that it was read with, and is written wherever that moves in [its record](moves-drop-newer-fields.md). An object from the input, an outcome or another
record takes no fields of the one that it replaces. One that the handler constructs takes those of a stored one that is gone only if it is a copy of it, or has
its texts and IDs. With weaker signs, `put` throws.

**Cost.** An older jar gets 500 where it renames an object that has a newer field, or constructs another in its place. A run that has read an unknown field
writes each value twice. Every run keeps a list of the objects that it has bound.

**Why there is no fix for the rest.** `last = new Payment("EUR", 2)` may correct the stored payment in euros, or record another. The bytes and the calls are
the same. It counts as an edit, since refusing it would refuse every change of an amount.

**Tried and failed.** [Storing each record's class](moves-drop-newer-fields.md) changed nothing here. One class wrote the record in both cases, and what differs is only what the handler means.

**Test.** `UnknownFieldsTest.anObjectThatReplacesAnotherInAFieldTakesNoneOfItsFields` and `PartlyKnownRecordsTest`, whose
`anObjectThatReplacesOneWithTheSameLabelsTakesNoneOfItsFields` is expected to fail.
