# The simulator demanded a deadline's decision while most clocks were wrong

Status: fixed.

**Found by** seed 6030354 at 79ad4966, which broke "progress with a connected majority". A model traced it.

**How it showed.** A call with a deadline backed off for 90 s with no attempt. Of three clocks, one was 43 minutes fast and one three days. The deadline came from the first, whose node was then cut off for good. So the primary's clock said that it had not passed, and its backup's that it had.

**Cause.** A call starts only while most clocks say that its deadline has not passed, and is withdrawn only once most say that it has. The check did not ask whether most were right.

**Fix.** Once nodes are gone for good, a call that has not acted is excused if at least half of its group's members are over 5 s off, and their clocks lie on both sides of its deadline. It goes by the simulated clocks, and not by what Semel reports. [The waits with one wrong clock](../applications/deadline-waits-for-the-clocks.md) still fail the check.

**Test.** `DueByMostClocksTest`. With the change applied to 79ad4966, the seed is clean.

**Checked by** a model that had not written it. The wait is safe and follows from `timers.md`, but P3 at 79ad4966 names no such limit. The excuse counted machines outside the group, and covered calls that may have acted, which are retried whatever their deadline, so both were taken out.
