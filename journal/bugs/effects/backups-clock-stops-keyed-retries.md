# A backup's wrong clock stops keyed retries

Status: accepted as a limit.

**Found by** a model that did not write the code, testing real processes from outside. One node of three was down, and the backup's clock was off by more than `key-lifetime`. After one 503 a call was never retried if that clock was fast, and unknown if it was slow. No release had this bug.

**Cause.** [The fix for a primary's wrong clock](wrong-clock-stops-signed-calls.md) dates a mark by the slowest clock of a bare majority, and ages it by the fastest. It guessed that an age needs the true time. It needs only a length of time.

**Fixed while the clocks keep their distance.** They then agree on a mark's age, so each is compared with itself.

**Fixed when a member leaves beside a backup that was already fast.** The absent member now [vouches for the primary's clock](../applications/deadline-waits-for-the-clocks.md). With three real processes and a backup two days fast, a call got 503 and the other backup was killed. Its retry was still pending 25 s after the service's return before the fix, and succeeded after it.

**What is left.** The retry still waits, with the reason "its deadline passed", or becomes unknown, in these cases. Nothing is doubled.

- The distance has changed since the first attempt, or a member has returned.
- No absent member vouches for a clock, and the key's age dates from another primary, another effect or a restart of all nodes. No distance is stored with it. Storing one in marks and claims has not been tried.

**Why monotonic times are no fix for the first.** We guessed that heartbeats would only have to carry their senders' monotonic times. They already do, and these two runs still give the same readings of all four clocks. Keys last 100 s, and the third member is down.

1. The backup is 200 s slow at the first attempt, and is then mended. The key is young.
2. The primary is 200 s fast at the first attempt. Both machines are then suspended for 200 s, and the backup's wall clock is corrected as it wakes. The key has expired.

Most wall clocks are right whenever a call could start, so a retry in the second run would break the promise. A backup that jumps ahead has the same twin, with a primary that was right and is not yet corrected.

**Both fixes are undone** by [Only a fresh answer says that a time has not passed](../../decisions/effects/fresh-clocks.md). A wrong clock now counts as one of the two faults. While a bare majority's clocks differ on whether a key has lapsed, its retry waits, and says why. It goes on when a fast clock is mended or a member returns. It becomes unknown if a slow clock had dated the key.

**Tests.** In `WrongClockTest`, `aLoneBackupsWrongClockStopsOnlyARetryInDoubt` and the two after it.
