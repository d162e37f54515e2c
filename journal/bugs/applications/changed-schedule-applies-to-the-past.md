# A changed schedule applied to times that had passed

Status: fixed.

**Found by** a model that did not write it, by reading.

While timers are paused or behind, a change from hourly to every minute ran the handler for each minute since the overdue time. A change to a rarer expression dropped runs that `RUN_ALL` had promised.

**Cause.** The overdue timer counted on from its own time, by the new expression.

**Fix.** Such a change gets 409 until the timer has caught up. One that alters no past time is taken.

**Tests.** `ScheduleTest.aChangeNeverAppliesToTimesThatHavePassed`, and its twin in `flows.test.ts`.
