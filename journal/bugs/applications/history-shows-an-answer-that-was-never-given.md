# A worker's history showed an answer that was never given

Status: fixed.

**Found by** an outside check by a model. A TypeScript handler added a card's number to `outcome.body`, and `semel key history` showed it as the provider's answer.

**Cause.** The line was written after the handler, from the same object.

**Fix.** `TrackedRun.hear` takes each answer's text before the handler runs. Java's answers are bytes, which a handler gets copies of.

**Test.** `handlers.test.ts`.
