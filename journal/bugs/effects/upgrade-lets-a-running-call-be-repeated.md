# An upgrade let a running call be repeated

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. 13 s into a timeout of 120 s, `repeat` was accepted, and a courier was booked twice.

**Cause.** Release 1.0.0 did not log how long its calls may take, and was read as half a second.

**Fix.** The declared `timeout` takes its place.

**Test.** `HoldsTest.aCallOfTheFirstReleaseCountsAsUnderWayForItsTimeout`.
