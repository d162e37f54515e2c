# The findings joined one branch's calls to another's answers

Status: fixed.

**Found by** the simulator's seed 9004489 at 518ce20c. It has not been shown on real processes.

**How it showed.** The findings of a restore listed one charge twice, gave other calls wrong bodies, and omitted one that had acted.

**Cause.** Every disk was put back to before a group's latest archived checkpoint, and [the fork was missed](checkpoint-of-an-abandoned-log-bars-the-end.md). The new log gave the same effect IDs to other calls. A later restore bridged a gap with the abandoned log's checkpoint, and joined its bodies to the new log's answers by ID.

**Fix.** [One history holds one log](../../decisions/restore/one-history-one-log.md) now. But archives of earlier releases may hold such branches. So when a checkpoint has an ID that the ledger knows from another command, the ledger lists the first call as open, and follows the second by itself. Nonces would not do, since fenced calls have none. With that change alone the seed is clean at b3d71c79.

**[What is left](findings-omit-a-second-branchs-calls.md) in such an archive.** Two branches may give an ID to commands with the same command ID too. And a call of the second branch is not listed if the first had closed its ID, or if no checkpoint of its own follows.

**Test.** `RepeatedRestoresTest.twoBranchesCallsWithOneIdAreListedApart`.
