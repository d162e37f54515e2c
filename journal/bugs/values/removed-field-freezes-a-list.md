# A removed field freezes a list's elements

Status: fixed.

**Fixed** by [a closed set of types](../../decisions/values/closed-set-of-types.md). Nothing is guessed or carried along any more. Every write of such a record is refused, with the cure, until the class names the removed field (`UndeclaredFieldsTest`). The rest of this page is from when it was open.

Open, for the changes that cannot be told from replacements.

**Found by** a model, testing [the keeping of unknown fields](older-jar-drops-fields.md) from outside.

**How it showed.** A release had removed a field from the class of a list's elements. A command that changed such an element got 500, where the last
release confirmed it.

**Cause.** The element has a field that its class does not know, and it was recognised only if none of its known fields had changed.

**Fix.** An element is now [recognised by its instance, or by its texts and IDs](swapped-object-takes-anothers-fields.md). So elements can be edited,
sorted, moved, removed, added, and replaced from the input.

**Cost.** `put` still throws if a handler constructs an object with another first text or ID in the place of one that has the field, and that now holds in
fields and maps too. The error names the field, and naming it in `@JsonIgnoreProperties` cures the jar. The changelog has that step.

**Why there is no fix for the rest.** A jar that is older than the field and one that has removed it can be the same bytes, and read the same record. A
renamed object must keep the field, and a replacement must not take it. Either guess would silently damage a newer jar's confirmed data.

**Tried and failed.** [Storing each record's class](moves-drop-newer-fields.md) changed nothing here, since it has one name with and without the field. Nor would its fields or the
order of the jars help. Jar A, then B with the field, then A again is a roll-back that must keep it, or a release that has removed it.

**Test.** `UnknownFieldsTest.anElementWhoseClassHasLostAFieldCanBeChanged` and `PartlyKnownRecordsTest`, whose
`anObjectWhoseClassHasLostAFieldCanBeReplacedByANewOne` is expected to fail.
