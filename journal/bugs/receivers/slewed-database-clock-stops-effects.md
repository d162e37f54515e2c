# A slewed database clock stopped a JdbcReceiver's effects

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** With PostgreSQL's clock 8.3% fast, four receiver processes took 65 of 3,000 effects in 50 s.

**Cause.** The fix for [a clock that is set back](database-clock-set-back.md) took every 40 ms of drift for a step, so each process ended all leases twice a second.
The sender went on using an ended lease until its next renewal, and each refusal doubled the effect's back-off.

**Fix.** A process that reads the clock at least every 250 ms allows it a tenth of the time that passes, and only counts the drift in the database.
One that was idle while the count changed ends the leases, since a step may have undone the drift. Leases are judged by a time that grows at nine tenths
of the true rate at least. On `lease-expired` the sender renews at once, and an effect's first 32 attempts wait for nothing else.

**Cost.** A `JdbcReceiver` ends each lease 200 ms early, which covers what another process may have seen between two readings. While the clock is slewed, each process
writes a row for every 40 ms of drift, and seldom-called processes [needed another fix](slewed-clock-still-stops-quiet-receivers.md). A sender of e92b62ad is slow to renew those.

**Rejected.** Allowing a tenth of any gap between readings: after 100 s without a call, a step back of 10 s would pass.

**Test.** `JdbcClockTest.aClockWithinATenthOfTheTrueRateEndsNoLeaseEarly` and `LeaseTest.aLeaseThatTheReceiverEndsEarlyIsRenewedAtOnce`.
The two tests after the first guard against longer leases.
