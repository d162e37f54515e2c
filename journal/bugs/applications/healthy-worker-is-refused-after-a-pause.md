# A key was refused long after its worker was back

Status: fixed.

**Found by** a model, testing from outside.

After a worker's pause of 40 s, a key that had been in use got 429 for 28 s more.

**Cause.** [A run that times out rests](one-slow-message-starves-a-typescript-worker.md) for up to 16 timeouts. That guessed that the run was to blame, even if the whole worker was silent.

**Fix.** A run is to blame only once it has timed out again after a sign of life. Until then the next sign ends its rest, which costs a really slow run one early try. Other runs' answers are such signs. Since there may be no other runs, a refused run also posts an empty request with no token.

**Rejected.** Not lengthening rests during a silence, or probing with the resting runs themselves. A few slow runs could then keep a worker silent for good.

**Test.** `WorkerClientTest.aRestEndsWhenASilentWorkerIsBack`.
