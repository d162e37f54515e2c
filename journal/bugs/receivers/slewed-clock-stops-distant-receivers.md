# A slewed clock stops the effects of receivers far from their database

Status: open, and partly fixed.

Fixed for round trips up to about 80 ms, and open beyond that.

**Found by** a model, testing [the fix for quiet receivers](slewed-clock-still-stops-quiet-receivers.md) from outside.

**How it showed.** Four `JdbcReceiver` processes were 40 ms from a database whose clock ran 8.3% fast. After 45 s they had taken none of 15 effects. Nor had twenty at 10 ms.

**Cause.** A process that reads no clock for 250 ms during a drift ends all leases. A poll took four round trips and then a pause of 100 ms. Each change to the clock's row
kept it locked for a round trip, so processes queued for it, counted as idle, and changed it again. A call went on doing so after its sender had given up.

**Fix.** A poll's reading takes one round trip, and the time that a poll takes comes off the pause. A change to the row is sent together with its commit. A call that has changed the
row ten times is refused as `unavailable`. The rules for readings have not changed, so no lease is longer.

**Cost.** During a drift, the poller of a distant process holds one connection most of the time.

**Still open.** A reading, an announcement of drift and the next reading must fit in 250 ms. At 120 ms, four processes took 6 of 15 effects in 45 s, and all 15 with a true clock.
Nothing is lost or repeated. A pool that opens a new connection for each poll lowers the limit.

**Rejected.** A longer idle time needs a wider margin, and a lease of 1 s has no room for one. Starting the watch from a reading taken after the commit would miss a step between the two.

**Tried.** With an idle time of 500 ms the test at 150 ms still fails. It passes at 600 ms, but a fifth of that and both tolerances then take the whole margin of 200 ms. A slow reading followed by a quick one would need more, so an ended lease could be honoured, and no test would notice.
Still to try: after a short gap, judge leases by the most that the clock can have shown in it, in place of ending them. That needs a new proof for steps that another process takes for drift.

**Test.** `JdbcClockTest.aProcessThatPollsADistantDatabaseEndsNoMoreLeases` and `aCallThatCannotFollowTheClockIsRefused`.
`aProcessThatPollsADatabaseOnAnotherContinentEndsNoMoreLeases` is expected to fail.
