# A call that waited in a sequence or a saga acted twice after a restore

Status: fixed.

**Found by** the model that wrote the libraries, by reading. Another reproduced it.

After `restore --at`, with default settings, a provider got a saga's undo and a timer's event a second time, under new idempotency keys.

**Cause.** A waiting effect was emitted by whichever chain was open at its turn. It took that chain's key, and a new command's chain is in no doubt.

**Fix.** The effect keeps [a name and the doubts of the run that stored it](../../decisions/applications/libraries-for-flows.md#the-identity-of-a-waiting-effect).

That left [five more cases](../../decisions/applications/libraries-for-flows.md#the-identity-of-a-waiting-effect), which are fixed too.

**Test.** `LibrariesTest.aWaitingCallThatADroppedHistoryMadeIsNotMadeAgainByANewCommandsChain`, with a jar and with a worker.
