# A repeat got 404 while a jar rolled

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A new command committed on an upgraded primary, which died. Its repeat got 404 and `applied: no` from the next one.

**Cause.** The command was looked up before its idempotency record. So was the application. A primary that had been deposed could also say 404, or 400
for an input that only the new jar takes, without asking anyone.

**Fix.** The idempotency record is looked up first, even for an application that the node lacks. A command's 404 or 400 from its handler waits for a
majority, as a read does.

**Cost.** Those two answers take a round trip.

**Test.** The first two tests of `RollingJarsTest`.
