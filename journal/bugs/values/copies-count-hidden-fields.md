# A copy counted the fields that it left out

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing [the keeping of unknown fields](older-jar-drops-fields.md) from outside.

**How it showed.** A handler read a large record as a smaller class, and put that into five records of 30 bytes. It got 413.

**Cause.** Each copy was counted with the unknown fields, which were taken out only when the run ended.

**Fix.** They are added, and counted, only once their record has been put or deleted.

**Cost.** None.

**Test.** `SeveralReadsTest.unknownFieldsCountTowardsTheLimitOnlyIfTheyMove`.
