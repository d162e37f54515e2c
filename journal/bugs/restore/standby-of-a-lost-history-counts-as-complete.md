# A standby of a lost history took over as complete

Status: fixed.

**Found by** an outside check by a model, on real nodes.

**How it showed.** The archive was put back to a moment before a restore whose history the standby had followed. The take-over dropped that folder in silence, and a retry booked a second courier.

**Cause.** The comparison with the folder passed over a history of which the plan reads nothing. That is right for one that the plan has gone beyond, and not for one that the archive lacks.

**Fix.** A plan that counts as complete must descend from the followed history, [even if that has expired](standby-of-an-expired-history-is-refused.md).

**Test.** `FollowerTest.aStandbyOfAHistoryThatTheArchiveHasLostStopsTheTakeOver`.
