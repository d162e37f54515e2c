# Giving up a rejected effect closed one that had become unknown

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** An operator saw an at-most-once effect that got only 429. The provider then took it and its reply was lost, and
`resolve --refused` told the application that the charge was refused.

**Cause.** A request with no `--expect` stood for either of two states, and one call leads from the first to the second.

**Fix.** With no `--expect`, a refusal applies only if every attempt was turned away, and a success only to an unknown effect.

**Cost.** A script that gives up unknown effects must add `--expect unknown`.

**Rejected.** Requiring `--expect` for the rejected effect instead: a command typed from habit would still close the unknown one.
Requiring it for every unknown effect: an at-most-once effect that got only a 403 then needed it too, though a keyed one did not.

**Test.** `OperatorTest.anEffectThatBecameUnknownAfterItWasTurnedAwayIsGivenUpOnlyByNamingThatState`, and the test after it.
