# Equal JSON hid a changed record

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing [the check of each write](confirmed-record-cannot-be-read.md) from outside.

**How it showed.** These were confirmed and read back changed: a private field beside a helper method, a collection's own fields, a set with a
comparator, a subclass in its parent's field, two kinds in nested lists, and a `BitSet`. A getter of the time made every `put` fail.

**Cause.** A value passed if it equalled its copy, or if both wrote the same JSON. What one write loses the next loses too, and a set's `equals`
ignores its order.

**Fix.** The value and its copy are compared field by field, with their classes and their order. Getters play no part. The JDK's public classes are
read back too, and a `Set` in a record reads back in its stored order.

**Cost.** A sorted collection with a comparator cannot be stored as a whole record. A field of type `Object` still reads back as plain maps, and the
kinds of an interface that is not sealed may be mixed in a list.

**Test.** `RecordsReadBackTest.whatEqualJsonWouldHideIsNotWritten` and `aHelperMethodMayGiveAnotherValueEachTime`.
