# A retried clash read as a success

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. Two equal calls both got `duplicate` at their first attempts, and were retried. After one 503 or a fail-over, both succeeded, though the provider had done neither.

**Cause.** [The fix for two clashes](two-clashes-with-one-key-read-as-success.md) guessed that an unanswered attempt explains any `duplicate`, even if the first came before that attempt.

**Fix.** An effect that has begun to wait for another holder's report goes on waiting after a lost answer. Its mark already has the time of that first reply, so the next primary does too. The price is an unknown, in place of a success, if a call with a shared key is refused, then acts with its answer lost, and no holder reports an answer.

**Test.** `SharedKeyTest.aLostAnswerAfterTwoClashesMakesNoSuccess`.
