# A clock that is set back still counts as it was

Status: fixed.

**Fixed.** A model found it by checking level 7 from outside. Level 6 has the same code.

Five clocks were off by 0, 0, -20, -20 and +1,800 s, and then one right clock was set back by 3 s. In the next 3.3 s, 15 timers and their follow-ons ran, and one call was withdrawn,
up to 2.7 s before three clocks showed their times. None was early by the true time, and none ran twice, but P10 and P12 promise a majority's clocks.

We read the cause from the code. `MemberClocks` runs a peer's clock on from its least delayed heartbeat of two spans, and cannot tell a step back from a delay.

**Fix.** A time counts as reached only by the readings that peers have sent. The estimate stays for the uses in which a late time is the safe one: counting a delay,
keeping a late timer's records, ending a restart's doubt, and waking a sleeping group. Expiry and retention go by the group's clock, and never used it.

**Cost.** Each timer and deadline is later by the age of a heartbeat: up to 55 ms, and its time in transit. That is computed, not measured. Nodes send heartbeats whether or not their groups sleep.

**Rejected.** Running a clock on from its newest heartbeat shortens the error to a heartbeat's interval, but a peer that is set back and then cut off would still count for 5 s.

**What else it showed.** A primary held a call back once its *own* clock had passed the deadline. One fast clock thus kept such calls unsent until the others withdrew them.
That check now goes by the group's time, and by the node's only while the group has none.

**Test.** `MemberClocksTest.aClockThatIsSetBackDoesNotRunOnAsItWas`. The simulator missed it because it compared timers with the true time, and only while most clocks were right.
`DueByMostClocks` compares timers and deadlines with what the clocks have shown, a new fault sets clocks back a little, and planted mistake 91g restores the bug.
