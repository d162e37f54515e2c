# A timer fired before the operator had resumed the timers

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** A restore lost two commands: one placed an order with a timer that cancels it, and one paid it and removed the timer. The first one's retry set the timer, which was overdue by then. It fired before the second retry came, and cancelled the paid order.

**Cause.** `HistoryStart` paused only the groups that had a timer in the restored state.

**Fix.** It pauses every group. So `semel timers resume` is needed after every restore, before any timer fires. `semel status` always says so, but counts the pause as a decision that waits only in a group that has a timer.

**Test.** `TimersTest.aRestorePausesTimersEvenWhereThereAreNoneYet`. It replaces a test that asserted the mistake.
