# One wrong clock spoilt signatures and the ages of keys

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. With the primary's clock ten minutes slow, signed calls were refused or never accepted. The manual also admitted that clocks which differ could make a keyed call act twice.

**Cause.** Signatures, marks and the age of a key all went by the primary's own clock.

**Fix.** `OutsideTime` gives them the time of most of the group's clocks. While a bare majority disagrees, a mark gets a time that has surely come, and a repeat waits until a majority says that its key is young enough. No call starts between a jump of the primary's clock and its peers' next heartbeats. A `Retry-After` date is measured from the reply's own `Date`.

**Test.** `WrongClockTest` and `ShapedCallsTest`.
