# Trials in an outage leave at-most-once effects unknown

**Found by.** A model, testing from outside.

**How it showed.** Open. While a gateway answers 503 for its service, each node leaves one at-most-once effect unknown every 45 s,
unless `probe-path` is set.

**Cause.** Only a call shows that the service is back, and a gateway's 503 leaves that call in doubt.

**Fix.** None yet. A probe of a path that nobody has named proves little: a gateway may answer it by itself, or fail it while
calls work.

**Test.** `AmbiguousServiceTest.anOutageBehindAGatewayLeavesNoMoreUnknownOnceTheBreakerIsOpen` is expected to fail.
