# An emoji stopped a worker's sequence for good

Status: fixed.

**Found by** an outside check by a model.

**How it showed.** A context that was cut within an emoji was queued with 200, and then failed the run that released it. So did a message with 100 KB of emoji.

**Cause.** `check` skipped some of the checks of `emit`, and a worker's input was measured with each emoji as twelve bytes of escapes.

**Fix.** `check` runs all of them. An input that its escapes take over the limit is passed on without them, and so is a reply. The package mends half a surrogate pair that an earlier release queued.

**Test.** `StoringIsEmittingTest.checkRefusesWhatEmitWould`, `WorkerAnswerTest` and `stored.test.ts`.
