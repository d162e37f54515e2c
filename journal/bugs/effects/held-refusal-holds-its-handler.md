# A held refusal kept its own handler from running

Status: fixed.

**Found by** seed 22002953 on `31a20927`. No release has had it.

**How it showed.** A call was refused after a restart of every member, and the release made that refusal its outcome. Its handler was late, so the answer was logged and set aside. It then stayed `outcome-pending` until the next fail-over. A handler that threw once had the same end.

**Cause.** The effect in memory still had its held refusal. The scheduler took that to mean that the refusal was about to be believed, and so let nothing else happen. It believes none for an effect that has an answer.

**Fix.** Any outcome ends the held refusal, whether it comes from the release, a replay or an operator.

**Test.** `HeldRefusalsTest.aHandlerThatFailsOnTheOutcomeRunsAgain`. Both of its cases failed before the change.
