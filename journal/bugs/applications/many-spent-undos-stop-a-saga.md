# Many spent undos stopped a saga

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** With 9,600 undos of one `once` name the saga never ended. At a worker about 64 were enough.

**Cause.** Java's saga called itself for each. A worker asked for each one's record in another run, of which there are 64.

**Fix.** It is a loop, and a worker's saga reads twice as far ahead each time.

**Test.** The test kit's `StoredEffectsTest.aSagaPassesOverVeryManySpentUndos`, and `stored.test.ts`.
