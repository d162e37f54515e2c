# Tests of real nodes failed now and then on a busy machine

Status: fixed.

**Found by** a model, running the tests with about three runnable threads for each core.

**How it showed.** `EffectsTest`, `WebhooksTest`, `MonitorTest` and `TimersCommandTest` each met a node that did not answer, and `BackupTest` a change of primary. Beside four busy loops on four cores, `EffectsTest` failed in both ways in one run.

**Cause.** There were two.

- The tests' nodes use the serial collector, which made a full collection each time that the metaspace grew. One took 0.1 s of processor time, and 0.39 s on the busy machine. Its node was taken for dead, and the new primary judged an effect afresh.
- A restarted node loaded classes on its only loop for over 0.7 s, and [its forwarder gave up](../network/forwarder-gives-up-on-a-slow-query.md).

**Fix.** `JavaProcess.LIGHT_OPTIONS` sizes the metaspace, the code cache and the young generation so that no such pause comes. Forwarders now wait for a primary that they hear. No test's limit has changed, and a machine that stops a whole node for 0.3 s still changes its primaries.

**Tried and failed.** A larger metaspace alone only moved the full collection into the test, where the code cache's threshold caused it, for up to 1.1 s. The first young collection then took up to 0.5 s too.

**Test.** `SlowQueryTest` for the second cause. For the first, run these tests with `JAVA_TOOL_OPTIONS=-Xlog:gc`.
