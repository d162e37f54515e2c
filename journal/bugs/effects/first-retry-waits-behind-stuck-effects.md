# A first retry waited behind every effect that kept failing

Status: fixed.

**Found by** a model, testing from outside, and by another, reading the code.

**How it showed.** After a rolling restart, 400 effects that always got 500 [passed for an outage](inherited-failures-pass-for-an-outage.md). A new effect got a single 503, and had no second call within a minute.

**Cause.** All retries shared one queue. At two calls a second every stuck effect is due, and the new one went to the end.

**Fix.** Effects that have failed fewer than four times have a queue of their own, and the two queues take turns. The retry came after 0.6 s, and its success raises the rate.

**Cost.** While both queues are full, effects that keep failing get half of the retries, however many they are.

**Test.** `FailingBacklogTest.aNewEffectsRetryPassesInheritedOnesThatKeepFailing`.
