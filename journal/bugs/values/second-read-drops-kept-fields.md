# A second read dropped the kept fields

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing [the keeping of unknown fields](swapped-object-takes-anothers-fields.md) from outside.

**How it showed.** An older jar read an order twice and moved it to another name, and the newer jar's fields were gone. Reading the order's `status` through a smaller class
dropped the `status` of every line.

**Cause.** A second read made the run forget the first one's objects. A field counted as migrated if another class had its name at any depth.

**Fix.** The objects of a repeated read count as those of the first, and each version that was read is remembered. A field is migrated only if the other class has it
under the same names. Only where an alias has moved its object does its name alone decide. The move to another name is [open again](moves-drop-newer-fields.md), since its fix was undone.

**Cost.** A repeated read keeps a weak reference to each of its objects.

**Test.** `SeveralReadsTest`: `objectsThatAreBuiltFromSeveralReadsKeepTheirFields`,
`anObjectKeepsItsFieldsWhenItsRecordsNextVersionIsRead` and `readingAFieldDropsNoNamesakeAtAnotherDepth`.
