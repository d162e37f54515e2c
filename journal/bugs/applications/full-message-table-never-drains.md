# A full table of messages never drained

Status: fixed.

**Found by.** A model, testing real processes from outside.

**How it showed.** A finite tree of messages, five hops deep, ended with exactly 1,048,576 stuck and none waiting. Other keys' commands that sent a message got 429 for good.

**Cause.** A command that sent a message was held while the table was full, and only such commands could free a place. Timers that waited for the table and messages that waited for the timer quota made a second circle.

**Fix.** Each hop has 4,096 places beyond the ceiling, and its own sweep. Messages ignore the timer quota while the table holds timers back. See [the decision](../../decisions/load/admitting-by-net-change.md).

**Test.** `DrainingTest.aTreeOfMessagesThatIsWiderThanTheTable` and `timersThatWaitForMessagesThatWaitForTheTimerQuota`.
