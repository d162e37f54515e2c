# A new primary said that it had no messages

Status: fixed.

**Found by.** A model, which saw such counts in a node's status.

**How it showed.** Just after a fail-over, `semel messages list` could say that few or no messages were open, while a million were.

**Cause.** A new primary counts its messages in the background, and gave the counts so far. The command lists only the states whose counts are above 0.

**Fix.** A list waits until they are counted. The gauges in a node's status still rise from 0 meanwhile.

**Test.** `MessageBacklogTest.aListWaitsUntilANewPrimaryHasCountedItsMessages`.
