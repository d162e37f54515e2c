# Setting PostgreSQL's clock back lengthened leases

Status: fixed.

**Found by.** A model, reading the code.

**How it showed.** After the database's clock was set back, a `JdbcReceiver` took an old view's effect under a lease that had ended.

**Cause.** PostgreSQL shows only a wall clock.

**Fix.** A process honours a lease only if it followed the clock, on its own monotonic one, from before the lease was made. At its first call,
and when the clock is stepped by 40 ms either way, it begins a new era of the clock's identity, which ends every lease. Each other process ends them
once more before it trusts that era, since it may have been idle while the clock was ahead. An effect is checked against both clocks, so a step during
its call gains nothing.

**Tried and failed.** A first fix renamed the clock only when a process saw it fall behind. That missed a process that had just started, one that was
idle, and a step during a wait for a lock. After a rename, processes of e92b62ad and new ones also refused and overwrote each other's leases.
Now each lease is also stored as e92b62ad reads it, and that build's leases count.

**Cost.** A process's start ends the leases once for each running process, and each time some effects wait for a renewal.
[Slewing](slewed-database-clock-stops-effects.md) at first did the same. A renewal writes two rows. An e92b62ad process learns of a new one's lease only after a
new one has been shown it, so a proxy that sends it every effect and no control call delays effects until it is upgraded. Still unseen: a step shorter than the round trip of the query that read the
clock, and a clock that jumps to and fro between the same two offsets while each of two processes sees only one.

**Test.** `JdbcClockTest`.
