# A former primary could still call after it had been heard

Status: fixed.

**Found by** seed 21006711 on `1f5b91a6`. `b3d71c79` has the same code.

1. A primary queued an at-most-once call, which waited 170 ms for its connection.
2. Its store rotted, so it gave up its disk and ran on under a new identity. Its successor heard that node, and forgot it as a former primary.
3. The connection opened. The call was still inside its 2 s of leave, so it passed its last check, and the process was paused for 6 s.
4. An operator found nothing at the service, and was allowed to repeat the effect. The node woke, and the service acted twice.

**Cause.** `FormerPrimaries` takes a sign of life for proof that the node has no call left to write. Two signs proved less than that.

| Sign | What was left | Now |
|---|---|---|
| It answers in a later view, or is heard with a new disk | Calls that waited in its sender could begin for 2 s more, and a pause could hold one for any time. A plain hand-over was enough. | The end of a view stops every call that has not begun. |
| It has left the group, and its heartbeats arrive | Those come from the control loop. The loop that was to write the call may hang, or may not know that its view is over. | A heartbeat lists the groups that its sender still leads. A node outside the group counts as silent while it lists it. |

No seed showed the second. It came from asking what else the same test lets through, and a script then repeated an effect whose call was still to come.

**Rejected.** Forgetting a node only after it has been heard for a whole lease. A node that hands over and then shuts down would have kept its effects from being decided, and a hung loop would still have passed.

**A test was weaker than it looked.** `stallLoops` let up to three more tasks run before the stall, so a write that was to hang went out at once. The stall now begins with the next task.

**Left.** A group that had just changed loops could still have a call in its former one. [That was fixed later.](former-loop-writes-after-a-repeat.md)

**Tests.** `SilentPrimaryTest.aCallThatWaitsForItsConnectionEndsWithItsView` and `PausedPrimaryScriptsTest.norOnceTheGroupHasMovedOffThatNode`. Both failed before the change.
