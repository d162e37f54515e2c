# A leaked token worked until three rolling restarts ended

Status: fixed.

**Found by** the project itself, as a limit in its manual.

**How it showed.** A token that was taken out of its file was accepted until the node restarted. Replacing one with no outage took three rolling restarts.

**Cause.** A node read its credentials once, at its start.

**Fix.** A node reads its token files every second, and shows its peers whichever token is first at each call. A file that is empty, malformed or
unreadable keeps its earlier tokens, with a warning, so a half-written one locks nobody out.

**Cost.** Four small reads a second. They wait while the maintenance thread opens the data folder. Keys and authorities still need restarts.

**Test.** `TokensTest.aTokenThatIsTakenOutOfItsFileIsRefusedWithNoRestart`, and `SecurityTest.nodesNeedNoOperatorsTokenAndTakeNewTokensWhileTheyRun`.
