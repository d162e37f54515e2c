# A timer lost its time zone

Status: fixed.

**Found by** a model, testing from outside.

A time in Europe/Berlin arrived with a fixed offset, so 7 of 12 monthly timers were an hour off.

**Cause.** Only records kept a zone's ID.

**Fix.** So does whatever goes from a jar to a jar. Workers and the built-in outbox still get plain ISO 8601.

**Test.** `CarriedTimesTest.aTimeKeepsItsRegionInItsOwnClass`. The engine's `CarriedValuesTest` covers a primary and a worker.
