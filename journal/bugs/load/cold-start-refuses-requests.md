# A cold cluster refuses requests while its load climbs

Status: open.

**Found by.** A model, [running the headline at full size](../../measurements/speed/where-the-time-goes.md).

**How it showed.** In one run of `396131d7`, the median wait was 230 ms at 500 orders a second. The nodes answered 429 until second 24, and clients gave up on about 14,000 requests. The audit was clean.
Another run, of a build from half an hour before, had a p99 of 13 ms by second 10.

**Cause.** Not traced. Compilers take several cores in those seconds. The rehearsal runs with one loop, so it never reaches the code between loops. No test holds this bug yet.
