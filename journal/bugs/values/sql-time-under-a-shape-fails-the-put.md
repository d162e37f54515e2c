# A `java.sql.Time` under a format with no pattern failed its `put`

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing the read-back's fixes from outside. No release has it.

**How it showed.** `new Time(now)` got 500 under `@JsonFormat(shape = STRING)`, and was stored with no annotation.

**Cause.** The read-back compared instants, and that class is written without its date.

**Fix.** With no pattern, two times with the same text are alike, as they are with no format.

**Cost.** None.

**Test.** `AccessorsTest.aFormatWithNoPatternLetsATimeOfDayLoseItsDate`.
