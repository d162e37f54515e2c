# An effect could fall into doubt between a look and a resolve

Status: fixed.

**Found by.** A model, reading the code.

**How it showed.** In a test, an operator saw `backing-off` and `ACTED no`. An attempt then acted and lost its answer, and `resolve
--refused --expect backing-off` closed the effect.

**Cause.** `--expect` compared the state, which was the same with and without doubt.

**Fix.** An effect that is still tried and may have acted has the state `in-doubt`.

**Cost.** A script that gives up such effects must name the new state.

**Test.** `OperatorTest.anEffectThatFellIntoDoubtAfterItWasShownIsNotGivenUp`.
