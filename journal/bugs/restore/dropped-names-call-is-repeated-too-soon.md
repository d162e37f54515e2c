# A call is repeated while a dropped call with its `once` name may be running

Status: fixed.

**Found by** a model that tested real processes from outside, before any release had `once`.

**How it showed.** A new command emitted a name that a restore had just dropped. Its call showed as unknown at once, and took a `repeat`, while the old cluster's call could still be running. An operator who found nothing in the service's records then made the action twice.

**Cause.** Decisions wait out the old cluster's calls only for effects that it had, or whose runs it may have made. This command was new.

**Fix.** A call that is unknown as `name-dropped` waits as those do.

**Test.** `OnceRestoreTest.noOperatorDecidesWhileTheDroppedCallMayStillBeRunning`.
