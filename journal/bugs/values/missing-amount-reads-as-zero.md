# A missing amount read as zero

Status: fixed.

**Found by** a model, testing from outside.

Under `NON_DEFAULT`, a provider's null amount read as 0, and so did a balance after a rename with no alias.

**Cause.** The annotation counted as a default, since earlier releases left such zeros out of records.

**Fix.** It counts only for an absent field of a record or a message's reply, and only if that object has no undeclared field, which may be its old name.

**Test.** `NothingIsDroppedTest.leavingOutZerosGivesNoDefault`.
