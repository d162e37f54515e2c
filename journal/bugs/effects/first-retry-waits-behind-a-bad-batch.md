# A first retry waits behind a batch that has begun to fail

Status: fixed.

Fixed by [one window](../../decisions/effects/one-window.md).

**Found by** a model, testing from outside.

**How it showed.** A healthy keyed provider always answered 500 to one batch of 400 effects. 15 s later a new effect got a single 503, and had no second call within a minute.
With no batch it took 0.8 s. It needs a quiet destination, since any success raises the rate. Nothing is lost. e92b62ad does the same.

**Cause.** The [two queues of retries](first-retry-waits-behind-stuck-effects.md) are told apart by four failures. The batch's first failures slow the node to two calls a second,
at which its effects take many minutes to fail four times each. Until then the new effect queues behind them.

**Not tried,** since no time was left to test a change to the order of calls in an outage: letting a retry go first if its effect was emitted after the slow-down began.

**Fix.** The newest 32 effects among the early retries have turns of their own, the newest first.

**Test.** `FailingBacklogTest.aNewEffectsRetryPassesABatchThatHasOnlyBegunToFail`.
