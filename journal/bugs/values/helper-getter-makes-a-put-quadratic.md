# A helper method made a put quadratic

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing from outside.

**How it showed.** Writing back a set of 4,000 items whose class had `isFree()` ran for over a second, and failed.

**Cause.** The helper's field counted as [an unknown one](older-jar-drops-fields.md), and each element was then searched for in the whole set.

**Fix.** A field that the class itself writes is not unknown. Elements that do have unknown fields are looked up by a hash of their known ones.

**Cost.** None.

**Test.** `RecordsReadBackTest.aHelperMethodsFieldIsNotAnUnknownOne`.
