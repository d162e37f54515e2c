# A slow outcome handler turned answers into unknowns

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** With a handler of 10 ms, a kill left about 1,000 at-most-once effects unknown, and a planned stop about 800.

**Cause.** As in [answered calls](answered-calls-become-unknown.md). A hand-over also waited only 3 s for handlers, and then dropped
their answers.

**Fix.** Answers keep their slots until they are logged. A planned hand-over logs those that still wait, and the next primary runs their
handlers.

**Cost.** A hand-over may log `concurrency` answers more.

**Test.** `EffectFateTest.aPlannedHandOverLogsTheAnswersThatWait`.
