# Most of 300 waits got 503 at a second change of primary

Status: fixed.

**Found by** a model, testing [the fix for forwarded waits](forwarder-drops-a-wait.md) from outside.

**How it showed.** Two primaries were stopped in turn while a majority served. Of 300 waits at a forwarding node, 235 to 298 got `no-majority`.

**Cause.** A request that has failed twice goes out one a tick, until the primary answers. A primary answers no wait, so only about 70 left in time.

**Fix.** A primary that has held such a wait for five ticks gets all the others. The Java client does the same.

**Cost.** A primary that holds waits and then refuses them gets each once for every hold.

**Test.** `ForwardedWaitTest.hundredsOfWaitsGoOnThoughTheNewPrimaryAnswersNone`.
