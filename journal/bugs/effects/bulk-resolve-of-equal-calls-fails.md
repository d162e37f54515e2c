# One resolve of several equal calls refused some

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** One `resolve` named 18 calls, in sets of three equal ones whose chosen key the provider ignores, in the order in which they were tried. Two were refused with "resolve it first". A holder whose outcome handler failed held the others back in the same way.

**Cause.** An effect [waited for its key's first holder](repeat-overtakes-an-equal-call.md) to close. The command sends its requests all at once, so their order is lost. And a holder that had its outcome counted as open, though it could act no more.

**Fix.** `resolve` [takes no turn](resolve-ignores-an-equal-call.md), so equal calls that rest are settled in any order. A `repeat` passes a holder whose answer is logged. Withdrawals still wait until that one has closed, since a refused holder reports to its key only then.

**Wrong guess.** That the command's refusals came from outcome handlers alone. Mending only that would have left the race between its requests.

**Tests.** `SharedUnkeyedCallTest.callsThatRestAreGivenUpInAnyOrder` and `aHolderThatOnlyAwaitsItsHandlerHoldsNoEqualCallBack`.
