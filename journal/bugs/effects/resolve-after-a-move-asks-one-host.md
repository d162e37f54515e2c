# After a change of host, an effect could be given up while an equal call ran

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** Equal calls, whose chosen key the provider ignores, were unknown. The destination's host changed, and another equal call ran at the new one. `resolve` and `repeat` of an older call were accepted meanwhile, if the former host's name sorted first.

**Cause.** A key has separate claims at each host, and the [turns](repeat-overtakes-an-equal-call.md) went by the first host at which the key was shared.

**Fix.** `repeat` waits for its turn at every host. Giving up [asks every holder at every host](resolve-ignores-an-equal-call.md) whether it is calling.

**What failed.** At first `resolve` kept its turns, and asked the hosts only up to one at which the effect was the first holder. Two effects can each be first at one host, and would otherwise have waited for each other for ever. So the former host's first holder could still be given up.

**Tests.** `SharedUnkeyedCallTest.aCallThatStoodAsideWaitsForAnEqualOneAtTheNewHost`, `theHolderAtTheFormerHostIsNotRepeatedWhileAnEqualCallRuns` and `theHolderAtTheFormerHostIsNotGivenUpWhileAnEqualCallRuns`.
