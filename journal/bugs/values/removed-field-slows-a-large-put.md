# A removed field slowed a large put

Status: fixed.

**Fixed** by [a closed set of types](../../decisions/values/closed-set-of-types.md). Nothing is guessed or carried along any more. Every write of such a record is refused, with the cure, until the class names the removed field (`UndeclaredFieldsTest`). The rest of this page is from when it was open.

Open, for a node that has just started.

**Found by** a model, testing from outside.

**How it showed.** A record had 30,000 points with a null field that their class had lost. A command that moved each point was stopped as hung.

**Cause.** Objects were looked up by Jackson's hash of their JSON, which takes few values for small numbers. The search for doubtful objects also ran when none had a value to lose.

**Fix.** The hash mixes its parts, and that search is skipped.

**Cost.** Such a put still binds and writes its record again, so it takes several times as long as one with no unknown field.

**What is left.** A warm node now moves each point in 0.5 s. On a busy machine, the first such put after a restart was still stopped as hung.

**Tried and failed.** A profile shows no single cause. Half of the time goes to matching objects, and the rest to binding and writing the record again. Cold, the put takes 1.5 s, and 0.2 s with no unknown field.

**Test.** `ReadMemoryTest.aRemovedFieldMakesAPutBindNoMoreObjects`, which is expected to fail, counts the extra work. The hash has `PartlyKnownRecordsTest.objectsOfSmallNumbersHaveDifferentHashes`.
