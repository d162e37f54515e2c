# A refused repeat took a turn

Status: fixed.

**Found by** a model that tested from outside, by reading.

**How it showed.** Equal calls, whose chosen key the provider ignores, were unknown. A `repeat` of one was refused, as for a wrong `--repeats`. A `repeat` of another then had to wait until the first had been settled.

**Cause.** A repeat [claims the key before it is accepted](repeat-overtakes-an-equal-call.md), and did so before the effect's own state was judged.

**Fix.** That state is judged before the claim as well as after it. Of two sound repeats that race, both still claim, which is how one of them is chosen.

**Test.** `SharedUnkeyedCallTest.aRefusedRepeatTakesNoTurn`.
