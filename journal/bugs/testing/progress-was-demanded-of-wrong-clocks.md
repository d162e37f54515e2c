# The simulator demanded a deadline's decision while most clocks were wrong

Status: fixed.

**Found by** seed 6030354 at 79ad4966, which broke "progress with a connected majority". A model traced it.

**How it showed.** A call with a deadline backed off for 90 s with no attempt. Of three clocks, one was 43 minutes fast and one three days. The deadline came from the first, whose node was then cut off for good. So the primary's clock said that it had not passed, and its backup's that it had.

**Cause.** Semel was right to wait: it promises to decide only while most clocks are right. The check did not ask whether they were.

**Fix.** Once nodes are gone for good, an open effect is excused if at least half as many machines as a group has members are over 5 s off, and the machines' clocks lie on both sides of its deadline. It goes by the simulated clocks, and not by what Semel reports. [The waits with one wrong clock](../applications/deadline-waits-for-the-clocks.md) still fail the check.

**Test.** `DueByMostClocksTest`. With the change applied to 79ad4966, the seed is clean.
