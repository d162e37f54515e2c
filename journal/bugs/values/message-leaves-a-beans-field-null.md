# A message that lacked a field of its command's bean ran with null

Status: obsolete since [Refuse a value that needs a guess](../../decisions/values/no-guessed-values.md).

**Found by** a model, testing from outside.

**Cause.** Timers and messages skipped the check for beans, because a handler's own bean may hold nulls.

**Fix.** A sender of another class fails if a field of the command's bean would be null, and is not `@Nullable`.

**What failed.** The reader checked at first. That stranded timers which an earlier build had set, and refused beans that never write one of their fields.

**Test.** The kit's `BeanInputsTest.aBeanTakesItsOwnNullsAndNoMissingField`.
