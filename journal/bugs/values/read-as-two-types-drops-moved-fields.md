# A record that was read as two types moved without its fields

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing [the keeping of unknown fields](older-jar-drops-fields.md) from outside.

**How it showed.** An older jar read an order as a sealed type and as its subtype, and moved it to another name. The newer jar's fields were gone.

**Cause.** The second read displaced the first, so deleting the record did not count as a move of the first one's objects.

**Fix.** Two reads that give objects of the same classes count as one, so writing either back keeps the fields. The move itself is [open again](moves-drop-newer-fields.md), since its fix was undone.

**Cost.** None.

**Test.** `SeveralReadsTest.aRecordThatIsReadAsAClassAndItsSupertypeKeepsItsFields`.
