# Adding a node made slow calls unknown

Status: fixed.

**Found by** a model that tried to break [a fix](one-slow-call-blocks-a-hand-over.md), which caused it. With no fault, `nodes add` left 13 of 56 at-most-once calls of 6 s unknown.

**Cause.** The limit of 3 s had never taken effect, and ordinary moves had depended on that. The tester of the first bug had warned of it, in a report that came after the fix.

**Fix.** Only a node that is stopping or unwell cuts calls short. Any other change holds calls for 3 s, lets them go on for twice as long, and then doubles both until the calls end within a hold.

**Cost.** A drain now waits for a hung call's timeout, where the manual had said 3 s, so the first bug's script passes only in its form with SIGTERM. Other calls wait for at most one hold, and not for that timeout.

**Not chosen.** Giving up with no doubling: steady slow calls would then put off healing for ever.

**Test.** `CallDrainTest.aChangeThatCanWaitOutlastsSlowCallsAndLetsOthersStartMeanwhile`.

**What a second try at breaking it found.** A drained node with a full disk kept its group for good, because the drain hid that reason to leave. Now no change waits over 3 s for answers that the log does not take. [Calls that all hang](hung-calls-hold-sound-ones-at-a-move.md) still hold others.
