# Short deadlines locked the Java client out of a healthy node

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** After ten stalls of 200 ms, over half of a client's commands failed as unreachable, for up to a minute.

**Cause.** Three timeouts in a row retired a connection, which stayed open for its longest wait and counted against the limit of
eight.

**Fix.** A retired connection no longer takes a place. Timeouts retire no connection to a node, since pings already watch those.

**Cost.** Retired connections draw on the process's spare file descriptors.

**Test.** `PoolTest.aConnectionThatOnlyFinishesItsRequestsLeavesItsPlaceToAnother` and
`aCallersShortTimeoutsCostNoConnectionThatIsWatchedForSilence`.
