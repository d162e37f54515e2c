# An older jar dropped a newer jar's null

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, reading the code, and by another, testing from outside.

**How it showed.** A record that an older jar wrote back lacked each unknown field that was null. The newer jar then sees its class's initial value, such as a coupon that had been used, or cannot read a field that it requires.

**Cause.** Nulls were not collected, so that they would fail no write.

**Fix.** They are kept like any value, and still fail no write.

**Cost.** A removed field stays in its records as null, until `@JsonIgnoreProperties` names it.

**Test.** `PartlyKnownRecordsTest.aNullIsKeptButFailsNoWrite`.
