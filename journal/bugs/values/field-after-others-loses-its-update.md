# A field that was declared after `others` lost its update

Status: fixed.

**Found by** a model that tested from outside.

After a rename and a rollback, the older jar stored 50 in place of 100. The newer jar then read 100.

**Cause.** The first of two names held, on the guess that carried fields are written last. They are written where their map is declared.

**Fix.** [Two names that differ fail the read](sorted-carrier-undoes-an-older-jars-value.md), whatever their order and values.

**Test.** `NothingIsDroppedTest.aValueBesideAFieldWhoseRenameWasNotNotedFailsTheRead`.
