# A null read back as zero

Status: fixed.

**Found by** a model, testing from outside.

Under `@JsonSetter(nulls = AS_EMPTY)`, a null amount was stored, and read back as 0.

**Cause.** The annotation was allowed whatever the value.

**Fix.** `put` refuses such a null.

**Test.** `NothingIsDroppedTest.aNullThatWouldBeReadAsZeroIsRefused`.
