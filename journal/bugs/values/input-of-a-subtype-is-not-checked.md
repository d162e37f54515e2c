# A subclass arrived as its superclass

Status: obsolete since [Refuse a value that needs a guess](../../decisions/values/no-guessed-values.md).

**Found by** a model, testing from outside.

A `Debit` that was sent to a command for `Entry` arrived as an `Entry`, so −500 became 500. A sealed record with no type ID committed, and never ran.

**Cause.** An input was read back as its own class, and not as its command's.

**Fix.** If the two differ, it is also read as the command's, and must keep its class. Otherwise the sender fails.

**Test.** The kit's `CarriedValuesTest.anInputThatWouldLoseItsSubtypeFailsTheSender`.
