# A primary's fast clock delayed erasure on every node

Status: fixed.

**Found by.** A model that tested from outside.

**How it showed.** With an `erasure-delay` of 345 s and the primary's clock 340 s fast around a purge, all nodes still had the values after 659 s.

**Cause.** The erasure was dated by the primary's own clock, and each store waits for that date.

**Fix.** It has the time that most of the group's clocks have reached, or the primary's while that is unknown.

**Test.** `OrphansTest.aPrimarysFastClockDelaysNoErasure`.
