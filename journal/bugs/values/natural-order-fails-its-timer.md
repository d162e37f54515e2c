# A set in its natural order failed its timer

Status: obsolete since [Refuse a value that needs a guess](../../decisions/values/no-guessed-values.md).

**Found by** a model that tested from outside.

An input with `new TreeSet<>(Comparator.naturalOrder())` failed its sender, though it would have arrived the same.

**Cause.** The fix for [lost comparators](message-loses-its-comparator.md) refused every comparator.

**Fix.** The natural order counts as none. Comparing the order of the elements would not do: a reversed set of one element looks the same until its reader adds another.

**Test.** The kit's `CarriedValuesTest.theNaturalOrderIsNoComparatorToLose`.
