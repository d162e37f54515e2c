# A primary whose clock was a little slow made timers late

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** With one clock of five 4 s slow, that node's groups fired their timers 4.1 s late, and the others 0.1 s. A clock 60 s slow did no harm.

**Cause.** While its own clock was within 5 s of the median, a primary took the earlier of that clock and the time that a majority had shown.

**Fix.** It takes the majority's time alone. Any majority holds a right clock, so no timer is early.

**Test.** `SlowPrimaryTest`. `MemberClocksTest` had a slow clock already, but allowed 3 s of lateness.
