# The simulator forbids a freed key to serve another call

Status: open.

**Found by** seed 5000150, one of 753 new seeds at 9776fe94. A model read its trace.

**How it showed.** A call with a chosen key got 429, and its handler then heard the status 0 of a withdrawal. A different call was sent with that key 5 ms later, and `TrueOutcomes` reported "a key serves one action".

**Cause.** The manual says that a key whose effects were all withdrawn is free again. The check frees a key only once the provider has forgotten it. So the check seems to be wrong, and not the product. It is unchanged until a second reader agrees.

**Test.** `SimulationTest.aWithdrawnCallsKeyMayServeAnother` is expected to fail, until the seed moves.
