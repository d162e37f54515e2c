# Setting PostgreSQL's clock back lengthened leases

**Found by.** A model, reading the code.

**How it showed.** Partly open. After the database's clock was set back, a `JdbcReceiver` took an old view's effect under a lease
that had ended.

**Cause.** PostgreSQL shows only a wall clock.

**Fix.** Each process compares the readings with its own monotonic clock. If they fall behind, it gives the clock a new identity
for all processes, which ends every lease. A process whose first reading comes after the step has nothing to compare with, nor
does the step show during one call's wait for a lock.

**Cost.** One more look-up in each call.

**Test.** `JdbcClockTest`. Its case of a new process is expected to fail.
