# After a change of primary, effects that always fail delay the backlog behind them

Open.

**Found by** a model, on real processes.

**How it showed.** A backlog began with 3,000 effects that the service always failed. After a change of primary, those behind them would have waited
25 minutes.

**Cause.** A backlog is read in order, and a destination at which every call fails gets two calls a second. Nothing tells a service that is down from one
that fails only these effects.

**Tried and failed.** No fix was tried. The trial calls would have to be drawn from the whole backlog, most of which is on disk.

**Test.** `BehindABacklogTest.soItDoesBehindEffectsThatAlwaysFail`, which is expected to fail. The test before it is the same without the failures.
