# `Call.at` ignored `maxCallsPerThread`

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** With a limit of 10, 200 such calls stayed open.

**Cause.** They were not counted.

**Fix.** They count like any other.

**Cost.** None.

**Test.** `SemelClientTest.callsAtOneUrlCountAsOpen`.
