# A kept field went astray

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing [the keeping of unknown fields](older-jar-drops-fields.md) from outside.

**How it showed.** A handler that migrated points to credit did so at every command, since the old field stayed. An element that moved to another list
lost its field, and a voucher got the fee of the card that it replaced. A list whose constructor gave a default could not be written.

**Cause.** Each read, each list and each nested object was judged alone.

**Fix.** A field that the same run has read through another class is not kept. An element is followed to any list of its record. Nothing passes to an
object with another type ID. [The present rules](swapped-object-takes-anothers-fields.md) keep all of that.

**Cost.** See [the case of a removed field](removed-field-freezes-a-list.md).

**Test.** `UnknownFieldsTest.aFieldThatTheRunReadsAsAnotherTypeIsMigratedAndNotKept` and
`aFieldFollowsItsElementToAnotherListAndDoesNotPassToAnotherKind`.
