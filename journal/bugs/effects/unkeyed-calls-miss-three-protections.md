# A keyed destination's unkeyed calls missed three protections of at-most-once calls

Status: fixed.

**Found by** a model, reading the code after [a rolling restart left such calls unknown](planned-stop-drops-unkeyed-calls.md). Tests then showed all three. None doubles a call, since each repeat is checked by the call's own operation.

| Place | How it showed |
|---|---|
| The order in which a hand-over logs answers | With little room on the disk, keyed answers took it all, and 30 of 30 answered unkeyed calls became unknown. Now none does. |
| A call's slot, until its answer is logged | At a concurrency of 8, a crash left 15 unknown. Now it leaves at most 8. |
| An OAuth token whose refusal has left a call in doubt | Further unkeyed calls went with that token, and each was in doubt too. Now they wait for the next one, and keyed calls go on. |

**Cause.** Each went by the destination's kind. Whether a call can be repeated belongs to the call.

**Fix.** An open effect knows whether it is unrepeatable, and the outbox asks that alone. The preset's pattern is matched once as the effect enters memory, and no longer at each attempt. The token's rule asks the same of its call, and only after a refusal.

**Looked at and left.** HTTP/2 calls to a keyed destination share writes, whatever their operations. A freeze just before a write can make up to 64 late, and not one. An unkeyed call is still sent only once.

**Test.** `ManyStuckTest.aHandOverWithLittleRoomFirstLogsTheAnswersOfCallsWhoseKeyIsIgnored` and `aCrashLeavesNoMoreCallsWhoseKeyIsIgnoredUnknownThanTheConcurrency`, and `ShapedCallsTest.norDoesACallWhoseKeyTheProviderIgnores`.
