# A new effect did not pass a backlog at calls-per-second

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** Behind 25,000 effects, it had not been sent after 20 s.

**Cause.** Effects that waited only for the rate limit still counted as new, and went in order.

**Fix.** Once over 512 wait so, they become backlog, as they do at any other limit.

**Cost.** None.

**Test.** `BehindABacklogTest.aNewEffectPassesABacklogAtARateLimit`.
