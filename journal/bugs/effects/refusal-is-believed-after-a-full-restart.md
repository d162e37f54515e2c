# A keyed call's refusal was believed after every member had restarted

Status: fixed.

**Found by** a model, as a lead, and then shown in a test. The disks may have come from snapshots, and the lost history may have had a success for that call.

**Cause.** The key made the call safe to send, and so it was also judged as a first attempt.

**Fix.** Such a refusal counts only if it is marked as a replay, or [cannot mean that the key was used before](decline-after-a-power-cut-needs-an-operator.md). After any other, the call is sent once more, to fetch a replay, and then waits for `release`.

**Cost.** After a power cut, those calls need that release. Making them unknown would have needed an operator for each.

**Test.** `FullRestartTest.anyOtherRefusalNeedsAReplayOrAReleaseSinceALostHistoryMayHaveActed`.
