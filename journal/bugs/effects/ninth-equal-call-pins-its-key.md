# More than eight cancelled equal calls are unknown though none has acted

Status: obsolete. Chosen keys are gone: [an action is emitted once](../../decisions/effects/emitting-an-action-once.md).

**Found by** a model that read the code, and then shown in a test. Nine equal calls with one chosen key reach nobody, and are cancelled. Nothing is sent, but they need an operator.

**Cause.** A key's row names eight holders. A ninth pins it, and no release lifts a pin.

**Tried and taken back.** The key's group left a ninth claim unanswered while eight holders had yet to report. The test passed, but beside eight holders that had closed with their reports lost, a ninth call was not sent until the claims ended, where it now succeeds at once. It would have to learn who holds the key and ask about each, which needs a new kind of answer.

A longer list only moves the limit. A count cannot tell a repeated claim from a new one.

**Test.** `SharedKeyWithdrawalTest.nineCancelledEffectsThatReachedNobodyAreWithdrawn` is expected to fail.
