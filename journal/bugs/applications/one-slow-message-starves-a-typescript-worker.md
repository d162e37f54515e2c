# One slow message starved a worker with one thread

Status: fixed.

**Found by** a model that tried to break the fixes, before they were released.

No quick command got through. A distant worker also kept requests of one run for good.

**Cause.** A run that had timed out was sent again at once. Requests grew only below an eighth of the timeout.

**Fix.** Such a run rests for 2 to 16 timeouts. Requests grow below half of the timeout.

**Test.** `WorkerClientTest.aRunThatKeepsTimingOutRests`.
