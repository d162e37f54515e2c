# A message's sorted set lost its comparator

Status: fixed.

**Found by** a model, testing from outside.

A `SortedSet` with a comparator arrived in its natural order.

**Cause.** The check that an input reads back compared only a set's elements.

**Fix.** A sorted set or map that would arrive without its comparator fails the sender. As with any loss, only an object of its command's class is checked.

**Test.** The kit's `CarriedValuesTest.anInputThatWouldLoseItsComparatorFailsTheSender`.
