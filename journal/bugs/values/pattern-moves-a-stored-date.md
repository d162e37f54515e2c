# A pattern moved a stored date

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** Under `dd/MM/yy`, a day in 1985 read back in 2085. Under `hh:mm`, 15:00 read back as 03:00.

**Cause.** Under any pattern, the check took every difference for rounding.

**Fix.** A time and its copy must differ by less than the finest unit in the pattern, counted in the format's zone.

**Cost.** `put` now also refuses a `Date` whose pattern leaves out its year or its day, and one of the two instants that share a local time when
clocks go back, if the pattern has no offset.

**Test.** `RecordsReadBackTest.aPatternMayRoundATimeButNotMoveIt`.
