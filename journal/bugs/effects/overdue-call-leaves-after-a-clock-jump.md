# An overdue call left just after its primary's clock was set back

Status: fixed.

**Found by** a model that did not write the code, once, in a run with random faults. An at-most-once call acted 1.8 s after its deadline, half a second after its primary's clock had gone back 30 minutes.

**Cause.** When a node's own clock jumps, it distrusts its readings of the others for a second, since it may have slept. With no majority heard, the check before a call fell back on the node's own clock: the very one that had jumped.

**Fix.** With no majority heard, a call with a deadline waits.

**Test.** `MemberClocksTest.aPrimaryWhoseClockWasJustSetBackStartsNoOverdueCall`, with the clocks of that run.
