# A node that has just caught up on large effects is slow to take groups over

Status: fixed.

Fixed.

**Found by** a model, rerunning the case of [an earlier bug](../replication/take-over-after-catching-up.md) on a busy machine.

**How it showed.** A node with an eighth of the default heap caught up on 5,400 effects of 240 KB that compress well, and was handed six groups a second after it started. It reported no primary for them
for 25 s or more, in 3 runs of 12. So did build 9d972c9c, in 3 of 7. Where the run went on, the groups came up with every effect. No node died.

**Cause.** Not traced. By the code, a take-over whose log unpacks to more than is free waits for a checkpoint, and that one has 1.3 GB to unpack. The node passes for ready meanwhile.

**Fix.** A node that has caught up after its boot starts a checkpoint round at once. Until that has ended it is not ready, and says that it cannot lead.

**Cost.** A restart takes one round longer to be ready. At first the rule was not applied when a running node caught up: under load that happens often and briefly, and each time would keep it from leading.
So a fail-over to a node that had just returned from a long cut could still wait. The rule now also holds after any absence of over 4 s, the interval between checkpoints, be it a cut, a pause or a long catch-up.
Judging by the unstored bytes was rejected, since a backup does not know what its entries unpack to. A node that is the only choice still leads, once it has stored them.

**Test.** `HandOverScriptsTest.aNodeThatReturnsCanLeadOnlyOnceItHasStoredWhatItMissed` and `soCanOneThatWasAwayWithoutARestart`. The case on real processes passed in its one run, which proves little, since it failed only one run in four before.
