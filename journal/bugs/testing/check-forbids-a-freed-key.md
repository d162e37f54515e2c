# The simulator forbade a freed key to serve another call

Status: fixed.

**Found by** seed 5000150, one of 753 new seeds at 9776fe94. Two models read its trace.

**How it showed.** A call with a chosen key got 429, and its handler then heard of a withdrawal. A different call was sent with that key 5 ms later, and `TrueOutcomes` reported "a key serves one action".

**Cause.** The check was wrong. The manual says that a key whose effects were all withdrawn is free again, but the check freed a key only once the provider had forgotten it. The simulated provider had stored nothing under this one.

**Fix.** The rule has its own class, `KeyUses`. A chosen key that the provider may still know can pass to another action only if the provider never does or declines the former action, that action is never sent again, and its handler hears of a withdrawal. That last may come after the key has passed, because an effect gives its key back before its outcome is logged. Only an operator's `discard` excuses it. A generated key never passes.

**Test.** `KeyUsesTest`, and the seed in `SimulationTest.seedsThatOnceFailedAreClean`.

**Checked by** a model that had not written it. The old check contradicted the manual. The new one goes by what the provider did, so a false withdrawal excuses nothing.
