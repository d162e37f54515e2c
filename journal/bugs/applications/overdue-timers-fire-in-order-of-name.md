# Overdue timers fired in the order of their names

Status: fixed.

**Found by** an outside check by a model. A late webhook set `open` for an hour ago and `close` for half an hour ago. `close` fired first, and the slot stayed open.

**Cause.** A timer whose time has passed is stored as due now, so that a chain which catches up starves no other key. Both got the same millisecond, and names broke the tie.

**Fix.** `Decision.dueMillis` spaces a run's timers by the rank of their times, for a node and the Java test kit. The TypeScript kit does the same. A timer is so later by at most a millisecond for each other timer of its run.

**What remains.** Two *runs* that set overdue timers within one tick still tie. A counter across runs would drift by a millisecond for each timer, and the first timer may fire before the second run anyway.

**Tests.** `TimersTest.overdueTimersOfOneRunFireInTheOrderOfTheirTimes`, and one in each kit.
