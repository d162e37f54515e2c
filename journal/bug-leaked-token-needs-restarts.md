# A leaked token works until three rolling restarts end

Open.

**Found by** the project itself, as a limit in its manual.

**How it showed.** A token that is taken out of its file is accepted until the node restarts. Replacing one with no outage takes three rolling restarts.

**Cause.** A node reads its credentials once, at its start.

**Tried and failed.** No fix was built, for [the reasons given then](replacing-credentials.md): a node must also renew the headers that it shows its
peers, and a half-written file would be a new way to lock everyone out.

**Test.** `TokensTest.aTokenThatIsTakenOutOfItsFileIsRefusedWithNoRestart`, which is expected to fail.
