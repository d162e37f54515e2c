# A payout read back as a charge

Status: fixed.

**Found by** a model, testing from outside.

Under `DEDUCTION`, a record with an unwrapped part read back as another. With no `@JsonTypeInfo`, two kinds were stored alike.

**Cause.** Jackson decides at the first field that leaves one candidate, and knows no unwrapped names. The outermost value was not checked for a type ID.

**Fix.** `put` needs a name of the record's own before any that could mislead. It refuses an outermost record with no type ID if a sibling has the same fields. A record that was stored so must be read as its own class.

**Test.** `NothingIsDroppedTest.aRecordThatItsInterfaceCouldNotTellApartIsRefused`.
