# A kept field went astray

**Found by** a model, testing [the keeping of unknown fields](bug-older-jar-drops-fields.md) from outside.

**How it showed.** A handler that migrated points to credit did so at every command, since the old field stayed. An element that moved to another list
lost its field, and a voucher got the fee of the card that it replaced. A list whose constructor gave a default could not be written.

**Cause.** Each read, each list and each nested object was judged alone.

**Fix.** A field that the same run has read through another class is not kept. An element is followed to any list of its record. Nothing passes to an
object with another type ID. An element that its constructor changed is matched by its index.

**Cost.** A field that was removed from a list's elements must still be named in `@JsonIgnoreProperties` before such an element can change: no node
can tell it from a newer jar's field.

**Test.** `RollingJarsTest.aFieldThatTheRunReadsAsAnotherTypeIsMigratedAndNotKept` and
`aFieldFollowsItsElementToAnotherListAndDoesNotPassToAnotherKind`.
