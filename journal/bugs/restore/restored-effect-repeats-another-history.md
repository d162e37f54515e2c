# A restored effect repeated an action of another history

Status: fixed.

**Found by.** `bin/simulate --seed 880905790729`, on 29e867e4. A model, testing from outside, then traced it and showed it on real processes.

**How it showed.** A first restore went back to before a timer had fired. It fired again, and an operator repeated its call. A second restore returned to a time at which the first history had that call open, and sent it: the courier was booked twice. In seed 880905789593 the open call took the first history's withdrawal from the ledger instead, so its handler heard that a charged card had never been charged.

**Cause.** `RestoreLedger` paired a later history's calls with open ones by their command's ID, which a timer's or a message's run draws anew in each history. A call with no pair was sent, and one with an outcome in the ledger was never looked for. Our first guess, a gap in the archive, was wrong.

**Fix.** Nothing is paired. An open effect is sent, or takes a refusal or a withdrawal, only if [every later history inherited its ID](../../decisions/restore/proving-a-call-safe.md).

**Test.** `RepeatedRestoresTest.aTimersCallIsHeldIfALaterHistoryHasFiredThatTimerAgain` and `aRefusalIsNotBelievedIfALaterHistoryMayHaveMadeTheCall`. The seeds no longer play their situations. `aTimersFollowOnIsHeldIfALaterHistoryHasFiredThatTimerAgain`, `aWithdrawalIsNotBelievedIfALaterHistoryMayHaveMadeTheCall` and `RestoredMessagesTest.aMessagesCallIsHeldIfALaterHistoryHasRunThatMessageAgain` play the other three, and each fails under planted mistake 86a.
