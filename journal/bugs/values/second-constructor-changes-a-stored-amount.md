# A second constructor changed a stored amount

Status: fixed.

**Found by** a model, testing from outside.

500 cents read back as 50,000 from `record Cents(@JsonValue long value)` with a constructor for euros.

**Cause.** The compiled reader calls the canonical constructor. Jackson, which reads every class that is not plain, prefers one that suits the token.

**Fix.** Every mapper disables the constructors and factories that compete for the token which the record writes. Those for other tokens, and for maps' keys, still apply.

**Test.** `NothingIsDroppedTest.aWrapperIsReadThroughItsCanonicalConstructor`.
