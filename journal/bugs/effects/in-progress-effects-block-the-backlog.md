# Effects in progress blocked the backlog after a restart

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** 120 large effects stayed in progress at a fenced receiver, and none of the 600 behind them was sent.

**Cause.** They stayed in the take-over, could not be spilled, and counted as a read that was not used up.

**Fix.** After about 2 s, effects in progress that are in the way wait in the scheduler, where they can be spilled. When due they are asked
about, and still never sent again.

**Cost.** The outcome of one that was spilled can come 5 s later.

**Test.** `BehindABacklogTest.effectsThatStayInProgressKeepNoBacklogWaitingAndAreNotSentAgain`.
