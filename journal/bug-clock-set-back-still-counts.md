# A clock that is set back still counts as it was

**Open.** A model found it by checking level 7 from outside. Level 6 has the same code.

Five clocks were off by 0, 0, -20, -20 and +1,800 s, and then one right clock was set back by 3 s. In the next 3.3 s, 15 timers and their follow-ons ran, and one call was withdrawn,
up to 2.7 s before three clocks showed their times. None was early by the true time, and none ran twice, but P10 and P12 promise a majority's clocks.

We read the cause from the code. `MemberClocks` runs a peer's clock on from its least delayed heartbeat of two spans, and cannot tell a step back from a delay.
Firing only by readings that peers have really sent would end that, and make every timer later by up to a heartbeat's interval. That was not tried.

`MemberClocksTest.aClockThatIsSetBackDoesNotRunOnAsItWas` shows it.
