# An ignored helper dropped its field

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing from outside.

**How it showed.** A bean had a time `paid`, and a helper `@JsonIgnore isPaid()`. Its `put` was confirmed without the time, so a second command charged the card again.

**Cause.** Jackson drops a whole property if any method of its name is ignored. The read-back took that annotation to mean that the field was not to be stored.

**Fix.** A method speaks for a field only if it could be its getter or setter. A test of the field, an overload for another type, or the ignored one of two getters or setters does not. So the `put` throws.

**Tried and failed.** Types alone did not tell `isPaid()` from `getPaid()` for a `Boolean`, nor two overloads of related types.

**Cost.** Such a jar must rename the helper. The changelog has that step.

**Test.** `AccessorsTest.anIgnoredHelperHidesNoLossOfTheFieldThatItIsNamedAfter`.
