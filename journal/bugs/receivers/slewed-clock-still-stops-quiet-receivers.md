# A slewed clock still stopped the effects of many quiet receivers

Status: fixed.

**Found by** a model, testing [the fix for a slewed clock](slewed-database-clock-stops-effects.md) from outside.

**How it showed.** Twenty `JdbcReceiver` processes shared a database whose clock ran 8.3% fast, and got one effect every 2 s. After 45 s they had taken 2 of 15.

**Cause.** A process that was idle during a drift cannot tell it from a step, and ends all leases. With a dozen processes, each was idle again before the sender came back to it.

**Fix.** A process that sees what may be drift reads the clock every 100 ms, until it has seen none for 10 s. So each ends the leases once. The rules for readings have not changed.

**Cost.** During a drift each process has one more thread, and makes ten short transactions a second. The first effects wait until every process has had a call.

**Rejected.** Trusting a longer idle time would let a step back lengthen a lease.

**Test.** `JdbcClockTest.processesThatAreSeldomCalledTakeEffectsAgainAfterOneCallEach`.
