# Refused calls that are cancelled after a release become unknown

Status: fixed.

**Found by** a model that tested from outside.

**How it shows.** After a full restart, 200 keyed calls are refused. The operator releases the hold, the retries get 429, and the application cancels them. All become unknown, where 79ad4966 withdraws them. So do calls that are cancelled before the release.

**Cause.** [Keeping such calls from being sent again](cancelled-call-is-charged-after-a-restart.md) caused it. `OpenEffect.isRecalled` ignores whether the restart has been released, after which no lost attempt exists.

**Fix.** The release makes the logged refusal the outcome, whether or not the call was cancelled. Withdrawing it was the first plan, but would be untrue of a decline: see [held refusals](../../decisions/effects/held-refusals.md).

**Test.** `HeldRefusalsTest.theReleaseMakesTheRefusalTheOutcome`.
