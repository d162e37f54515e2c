# A bare give-up closed an effect that got a 403 after the operator's look

Status: fixed.

**Found by** a model, testing [the fix for a lost reply](give-up-closes-a-new-unknown.md) from outside.

**How it showed.** An operator saw an effect that had only got 429. A gateway then passed it on and answered 403, and `resolve --refused` closed it as refused.

**Cause.** With no `--expect`, a refusal applied to any effect whose attempts were all turned away, and a 403 counts as that.

**Fix.** The two requests are the same bytes, but the primary knows what it has shown. After a 403, a refusal with no `--expect` applies only if the effect has been in this
primary's memory since it was emitted, and was never shown as not having acted.

**Cost.** After such a look, a fail-over or a spill, giving up an effect that always gets 403 needs `--expect`. The refused command prints the one that fits.

**Tried and failed.** Requiring `--expect` for every unknown effect broke the documented way to give up a call that always gets 403, and was undone.

**Test.** `OperatorTest.soIsOneThatGotARejectionAfterTheOperatorLooked`, and the test after it.
