# A migration through an alias or a setter repeated

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing [the keeping of unknown fields](older-jar-drops-fields.md) from outside.

**How it showed.** A handler read old points through a class that took them by an alias or a setter, and credited them at every visit. With a class that had only a creator, it got 500.

**Cause.** The fields that a class had read were taken to be those that it writes.

**Fix.** The names under which it takes fields count too, and it need not be writable.

**Cost.** Where such a class holds an object with no getter, the unknown fields below that are in doubt, as [in a map](map-read-drops-kept-fields.md).

**Test.** `SeveralReadsTest.aFieldIsMigratedHoweverAnotherClassTakesIt`.
