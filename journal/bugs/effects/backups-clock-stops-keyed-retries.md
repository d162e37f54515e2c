# A backup's wrong clock stops keyed retries

Status: open.

**Found by** a model that did not write the code, testing real processes from outside. One node of three was down, and the backup's clock was off by more than `key-lifetime`. After one 503 a call was never retried if that clock was fast, and unknown if it was slow. No release had this bug.

**Cause.** [The fix for a primary's wrong clock](wrong-clock-stops-signed-calls.md) dates a mark by the slowest clock of a bare majority, and ages it by the fastest. It guessed that an age needs the true time. It needs only a length of time.

**Fixed while the clocks keep their distance.** They then agree on a mark's age, so each is compared with itself.

**What is left.** The retry still waits, with the reason "its deadline passed", or becomes unknown, in these cases. Nothing is doubled.

- The distance has changed since the first attempt, or a member has left or returned. A backup's clock that jumps ahead looks just like a primary whose machine stood still with both clocks, and whose key has expired.
- The key's age dates from another primary, another effect or a restart of all nodes. No distance is stored with it.

**What a fix needs.** In one run a slow backup's clock is mended by 200 s. In another a fast primary's machine stands still for 200 s, and its key expires. The wall times in the heartbeats are the same in both, so they would have to carry their senders' monotonic times too. That has not been tried.

**Test.** `WrongClockTest.aLoneBackupsWrongClockStopsNoRetry`. `mendingThatClockStopsNoRetry` is expected to fail.
