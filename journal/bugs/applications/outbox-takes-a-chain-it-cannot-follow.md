# The outbox took a chain that it could not follow

Status: fixed.

**Found by** a model, testing from outside.

On a key of 4 KB, a charge acted, and none of its 63 followers was sent.

**Cause.** The outcome's run pays for the key several times for each follower, and passed 1 MiB.

**Fix.** The outbox's outcomes, timers and messages may decide 4 MiB, which is above their worst case and half of an entry. A 413 would have left accepted chains stuck.

**Test.** `AcceptedWorkTest.theLargestChainOnTheLongestKeyIsFollowed`.
