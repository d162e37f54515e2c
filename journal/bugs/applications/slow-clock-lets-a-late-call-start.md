# One slow clock in a bare majority let a call start after its deadline

Status: fixed.

**Found by** a model, reading the code. No release had it.

To keep a primary with a fast clock from holding every call back, the check before a call went by the group's time. With three of five members up and their clocks over 5 s apart, the present is unknown,
and the check fell back on the time that all three had reached: the slowest clock's. A call could then start long after four clocks of five had passed its deadline.

Withdrawing a call needs a time that has surely come, and starting one needs a time that surely has not. `MemberClocks.mayHavePassed` now asks for a majority that has not passed the deadline.
Between the two the call waits, and is looked at each second. So one fast clock in a bare majority now delays such calls, which no node can tell from one right clock beside two slow ones.
The check counts clocks, where it used to allocate and sort two arrays for each call.

**Test.** `MemberClocksTest.aDeadlineMayHavePassedThoughOneClockOfABareMajorityIsSlow`.
