# A cold cluster refuses requests while its load climbs

Status: fixed.

**Found by.** A model, [running the headline at full size](../../measurements/speed/where-the-time-goes.md).

**How it showed.** In one run of `396131d7`, the median wait was 230 ms at 500 orders a second. The nodes answered 429 until second 24, and clients gave up on about 14,000 requests. The audit was clean.
Another run, of a build from half an hour before, had a p99 of 13 ms by second 10.

**Cause.** The jar's classes and the rehearsal both waited for the first load, and then took the loops and the cores just as it came.

**Fix.** [Both begin at a node's start](../../decisions/load/warming-up-first.md). A node still needs about 30 s of processor time for its compilers, so on 12 cores three nodes cannot climb to 30,000 orders a second in 20 s.
No test holds the climb, which depends on the machine's speed.
