# A constructor for euros no longer read 25.50

Status: fixed.

**Found by** a model, testing from outside.

`Money(@JsonValue long cents)` had a second constructor for `BigDecimal` euros. Inputs and events that had used it were refused.

**Cause.** [The fix for second constructors](second-constructor-changes-a-stored-amount.md) counted whole numbers and fractions as one kind of token.

**Fix.** A `long` or `int` is never written as a fraction, so a constructor for `BigDecimal` or `double` applies beside it.

**Test.** `NothingIsDroppedTest.aConstructorForFractionsReadsOnlyFractions`.
