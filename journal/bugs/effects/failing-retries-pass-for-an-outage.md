# Effects that kept failing passed for an outage, and starved those that no longer failed

Status: fixed.

**Found by** a model, rerunning the case of [an earlier bug](failing-effects-starve-those-on-disk.md), and by another, testing from outside. No release has it.

**How it showed.** A provider answered 429 for two accounts and served the rest. Traffic ended, and one account was opened again. None of its 2,000 effects,
among 20,000 that kept failing, was tried in 100 s: the node made two calls a second. Behind 400 such effects, a new one that got a single 503 had no retry within a minute.

**Cause.** The fix for [a restart in an outage](restart-in-an-outage-ends-the-slow-down.md) took any 5 s of failed retries without a success for an outage.

**Fix.** That holds only for a node that has seen no success since it started or was last idle.

**Cost.** If an outage begins while a node only retries, it slows when first attempts fail, as in e92b62ad. A node that inherits such effects and has no other traffic
[still tries two a second](inherited-failures-pass-for-an-outage.md) until one succeeds.

**Test.** `FailingBacklogTest.aNodeThatSawOthersSucceedSoonFindsTheFewThatNoLongerFail`.
