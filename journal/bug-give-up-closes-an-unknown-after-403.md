# A bare give-up closes an effect that got a 403 after the operator's look

Open.

**Found by** a model, testing [the fix for a lost reply](bug-give-up-closes-a-new-unknown.md) from outside.

**How it showed.** An operator saw an effect that had only got 429. A gateway then passed it on and answered 403, and `resolve --refused` closed it as refused.

**Cause.** With no `--expect`, a refusal applies to any effect whose attempts were all turned away, and a 403 counts as that.

**Tried and failed.** Requiring `--expect` for every unknown effect closed the gap for at-most-once effects, but broke the documented way to give up a call that always
gets 403, and was undone. The two requests are the same bytes. A primary could remember which effects it has shown as not having acted, though not across a fail-over.

**Test.** `OperatorTest.soIsOneThatGotARejectionAfterTheOperatorLooked`, which is expected to fail.
