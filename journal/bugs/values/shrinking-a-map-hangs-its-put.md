# A large map could not shrink

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing from outside.

**How it showed.** Once a `HashMap` field fell to 12,288 entries, every `put` of its record ran for over a second and got 500. A large `HashSet` did so at any size.

**Cause.** The check that a record reads back searched all the copy's elements for each one, if the two had different orders and the elements had no `equals`.

**Fix.** It pairs a map's entries by their keys, and a set's elements by a hash of their JSON.

**Cost.** The elements of a set whose copy has another order are each written twice more. A set of times that a format rounds is still searched.

**Test.** `HarmlessChangesTest.aCopyInAnotherOrderIsComparedInLinearTime`.
