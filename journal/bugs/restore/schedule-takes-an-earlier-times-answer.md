# A schedule's run took an earlier time's answer after a restore

Status: fixed.

**Found by** an outside check by a model, on a real node.

An incomplete archive lacked two runs of a `RUN_ONCE` schedule. The restored cluster made the first again and skipped the second. The third time's call became unknown. The operator rightly repeated it, and the provider replayed the second time's charge.

**Cause.** A run's keys followed from the number of runs before it.

**Fix.** They follow from [the time for which it runs](../../decisions/restore/keys-that-timing-chose.md). The node does that, so older workers gain too.

**Test.** `SwappedRunsTest.norDoesOneThatSkipsTimes`.
