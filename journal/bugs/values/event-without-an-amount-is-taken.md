# An event without an amount was taken

Status: fixed.

**Found by** a model, testing from outside.

A refund was stored with a null amount, and its event got 200.

**Cause.** Events were read as providers' answers, in which a missing object is null.

**Fix.** An event needs the fields that an input does. It may still have unknown fields, numeric times and 100 levels.

**Test.** `NothingIsDroppedTest.anEventNeedsItsFieldsAndMayHaveOthers`.
