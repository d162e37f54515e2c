# Most machines stood still, and keyed calls acted twice

Status: fixed.

**Found by** an outside check by a model, [on real nodes](../../measurements/checks/trying-fresh-clocks-and-held-refusals.md). The guarantees then took it for an assumption.

**How it showed.** Two of three machines stood still with their clocks for 10 s, and keys lasted 8 s. Of 24 calls, 22 acted twice.

**Cause.** The two were a majority, so their clocks dated the retry. The third member's reading was outvoted, and a retry did not wait for it.

**Fix.** [Any one member's clock holds a retry](../../decisions/effects/any-clock-holds-a-retry.md), unless its lead is known to be an error. [One case stays open](every-machine-stands-still.md).

**Rerun on real nodes.** With a provider that fails each first reply, all 24 calls acted twice at `c083cef6f`, and none with the fix. With no standstill and one clock set a day ahead, all 24 were retried and closed. Each is one run.

**Test.** `PausedPrimaryScriptsTest.twoOfThreeThatStoodStillDoNotRetryWithALapsedKey`, and the cases after it.
