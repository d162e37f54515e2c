# After a change of host, an effect can be given up while an equal call runs

Status: open.

**Found by** a model that tested from outside.

**How it shows.** Equal calls, whose chosen key the provider ignores, are unknown. The destination's host changes, and another equal call runs at the new one. `resolve` and `repeat` of an older call were accepted meanwhile, if the former host's name sorts first.

**Cause.** A key has separate claims at each host, and the [turns](repeat-overtakes-an-equal-call.md) went by the first host at which the key was shared.

**What is fixed.** `repeat` waits for its turn at every host. `resolve` asks the hosts in order, up to one at which the effect is the first holder, so a call that stood aside waits for the new one.

**What remains.** The first holder at the former host can still be resolved while the new call runs. Its handler may hear of a refusal, and the new call then succeed.

**Why `resolve` does not ask every host.** Two effects can each be first at one host, and would wait for each other for ever. They need one order across hosts, which a claim's answer does not give.

**Tests.** `SharedUnkeyedCallTest.aCallThatStoodAsideWaitsForAnEqualOneAtTheNewHost`, `theHolderAtTheFormerHostIsNotRepeatedWhileAnEqualCallRuns`, and `theHolderAtTheFormerHostIsNotGivenUpWhileAnEqualCallRuns`, which is expected to fail.
