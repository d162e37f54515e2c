# An operator's repeat was sent while an equal call ran

Status: fixed.

**Found by** a model that tested from outside, by reading.

**How it showed.** Two equal POSTs chose one key, for an operation on which the provider ignores keys. The second became unknown unsent. While the first was still running, `repeat` sent the second, so both could act. `resolve` was accepted too.

**Cause.** The wait for a running call looked only at the effect's own calls.

**Fix.** Such an effect can be repeated or resolved only once the effect that holds its key has ended. That one has its own wait. It uses the questions that withdrawals ask from feature level 9, and a holder that has closed is taken off the key, so that a third effect waits for the repeated one.

**Test.** `SharedUnkeyedCallTest`.
