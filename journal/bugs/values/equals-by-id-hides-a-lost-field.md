# An equals method hid a lost field

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing from outside.

**How it showed.** A class had a field with no getter, and an `equals` method on its ID. In a record's map or set, `put` took it, and 1999 cents read
back as 0.

**Cause.** When the comparison of fields failed, equal sets overruled it. An equal subclass passed in its parent's field in the same way.

**Fix.** In a set, `equals` only finds the copy whose fields are then compared. A subclass passes for its parent only if it adds no field, and its
other fields are compared too.

**Cost.** A cache in such a class must be `transient`, as it already had to be in a list.

**Test.** `RecordsReadBackTest.anEqualsMethodDoesNotHideALostField`.
