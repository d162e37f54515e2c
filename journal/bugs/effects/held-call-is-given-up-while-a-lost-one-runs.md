# A call that a full restart held could be resolved while a lost history's attempt was still running

Status: fixed.

**Found by** a model that was replacing the outbox's predicates for "it may have acted" with one.

**How it showed.** A call was unsent in a snapshot, and then began. All disks were put back within the destination's `timeout`. The operator found nothing in the service's records, and `resolve --refused` was accepted. The call then acted.

**Cause.** The wait for an earlier primary's calls applied only to an effect in doubt. One that a restart holds is shown as "may have acted", but by another predicate.

**Fix.** It applies to those too. So for about `timeout` after a restart or a fail-over, such a call cannot be resolved.

**Test.** `FullRestartTest.aHeldEffectCannotBeGivenUpWhileALostHistorysCallMayBeRunning`. `aSecondRestartFreesNoCallOfATimerThatAnOldChainsMessageSets` resolved such a call a second after a restart, and now waits 40 s first.
