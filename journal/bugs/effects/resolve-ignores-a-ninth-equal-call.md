# An effect can be given up while a ninth equal call runs

Status: obsolete. Chosen keys are gone: [an action is emitted once](../../decisions/effects/emitting-an-action-once.md).

**Found by** the model that made [giving up wait for equal calls](resolve-ignores-an-equal-call.md), by reading.

**How it shows.** Eight equal calls hold one chosen key, and none has an answer. While a ninth is running, an operator gives one of the others up. Its handler hears of a refusal, and the ninth then succeeds. Nothing acts twice.

**Cause.** A key's row names eight holders, and only notes that there are more, as for [withdrawals](ninth-equal-call-pins-its-key.md). So the ninth cannot be asked.

**Why it is open.** Refusing whenever the row is full would leave the operator no way on, since only giving up makes room. Holding a ninth call back would stop ordinary calls behind eight that are unknown. A row with no bound would grow with each equal call during an outage.

**Test.** `SharedKeyTest.norWhileANinthEqualCallRuns`, expected to fail.
