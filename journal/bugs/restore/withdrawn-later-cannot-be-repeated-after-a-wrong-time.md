# A withdrawn call could not be repeated after a restore of too early a time

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** An operator restored too early a time, and then a time just before a cancellation. `repeat` sent the call under its old ID, which the receiver had closed, and it became unknown again.

**Cause.** [The fix for dropped withdrawals](restore-before-a-purge-loses-calls.md) used one reason for two facts: that the call never acted, and that its ID is spent. A history that had not inherited the effect disproved the first, and the second went with it.

**Fix.** A second reason says that the ID is spent and that another history may have sent the call. `repeat` gives a new ID after either.

**Test.** `RestoredWithdrawalsTest.aWithdrawnCallCanBeRepeatedAfterARestoreOfTooEarlyATime`.
