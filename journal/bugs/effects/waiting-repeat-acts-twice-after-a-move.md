# A repeat that waited through a move acted after an equal call

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** A call whose chosen key the provider ignores was repeated, and then told to wait. The destination's host changed, and the application emitted an equal call, which acted there. The repeat then acted there too.

**Cause.** A repeat [took its turn](repeat-overtakes-an-equal-call.md) only when it was accepted, at the hosts that the destination had then. The new call asked only the new host.

**Fix.** A repeat whose key is shared asks for its turn again after each attempt's claim. If an equal call has come first, the effect becomes unknown. That costs such an attempt one more question for each host.

**Wrong guess.** That [claiming for a repeat only once](waiting-repeat-pays-again.md) would cover it. A repeat is sent although its key is shared, since the effects that it has passed still count as sharing.

**Test.** `SharedUnkeyedCallTest.aRepeatThatWaitsThroughAMoveYieldsToAnEqualCallAtTheNewHost`.
