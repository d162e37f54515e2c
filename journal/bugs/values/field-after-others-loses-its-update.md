# A field that was declared after `others` lost its update

Status: obsolete since [Refuse a value that needs a guess](../../decisions/values/no-guessed-values.md).

**Found by** a model that tested from outside.

After a rename and a rollback, the older jar stored 50 in place of 100. The newer jar then read 100.

**Cause.** The first of two names holds, on the guess that carried fields are written last. They were written where their map is declared.

**Fix.** A stored record's carried fields are written last. Replies, inputs and calls keep their bytes. A record that an earlier release wrote in the other order reads as it did then.

**Test.** `NothingIsDroppedTest.anOlderJarsValueHoldsThoughItsFieldIsDeclaredAfterItsMap`.
