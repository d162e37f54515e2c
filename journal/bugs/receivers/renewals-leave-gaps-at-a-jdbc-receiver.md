# Renewals left gaps at a JdbcReceiver

Status: fixed.

**Found by** a model, testing [the fix for a slewed clock](slewed-database-clock-stops-effects.md) from outside.

**How it showed.** Effect calls waited 1 to 2 s in a queue before a `JdbcReceiver`, and up to two thirds of them got `lease-expired`.

**Cause.** That fix ends each lease 200 ms early. But with only old calls arriving, a receiver hears of a lease with the next renewal. Those came twice in a lease's length, just as the last one ended.

**Fix.** A primary renews three times in a lease's length.

**Cost.** Half as many `fence` calls and confirmation rounds again, while a group has calls.

**Test.** `LeaseTest.aReceiverHearsOfEachRenewalWellBeforeItsLatestLeaseEnds`.
