# A planned stop dropped a keyed provider's refusals

Status: fixed.

**Found by** a model, testing [the limit on a hand-over's last outcomes](hand-over-runs-every-retry.md) from outside. No release has it.

**How it showed.** A provider had declined 448 charges, whose handlers had yet to run, when the primary was stopped. After 18 s about 370 were still open, and 20 unknown.

**Cause.** Only at-most-once answers were logged before a hand-over. A keyed effect whose answer is dropped is in doubt, and the next primary does not believe a second refusal.

**Fix.** Every third party's waiting answer is logged.

**Cost.** A hand-over writes those answers to the log.

**Test.** `ManyStuckTest.aHandOverLogsTheKeyedRefusalsThatItHasNoTimeFor`.
