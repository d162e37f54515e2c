# An outcome that waited for its jar or worker was listed as failed

Status: fixed.

**Found by** two runs of [the outside checker](../../measurements/checks/checking-flows-and-restores.md), with the seeds 16280 and 89256717.

Each broke the rule that no pending outcome's detail says "failed". In the first a primary had yet to load a jar, and in the second a worker was unavailable. The rule was at first judged too broad. It was right.

**Cause.** Waiting is correct, but it was reported as "the outcome handler … failed", with a Java class. For a missing jar it was also counted as `handler_failure`, and logged with a stack.

**Fix.** The detail says "waits" and why, also for a message's command, and nothing is counted or logged. The two runs were not repeated, since a seed does not fix their timing. The test sets up both states, and shows that the handler then runs once.

**Test.** `WorkerRunsTest.anOutcomeWaitsForItsWorkerOrItsJarWithoutHavingFailed`.
