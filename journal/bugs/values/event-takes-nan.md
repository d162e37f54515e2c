# An event could give NaN as an amount

Status: fixed.

**Found by** a model that tested from outside.

An event with `"NaN"` for a `double` reached its handler. NaN passes every test for being too large or too small. A client's input with it got 400.

**Cause.** An event may spell a number as text, and Jackson then takes `NaN`, `Infinity` and `INF`. A client's input took them as a map's keys.

**Fix.** Neither gives a number that is not finite, as a value or as a key. Records, timers, messages and outcomes still can, since a handler may write one.

**Test.** `NothingIsDroppedTest.noOutsiderGivesANumberThatIsNotFinite`.
