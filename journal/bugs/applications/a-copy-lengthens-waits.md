# An export's first copy lengthens commands' waits

Status: open.

**Found by** a model, with `bin/larkfield bench --feed`.

**How it shows.** At 20,000 orders a second on 16 cores, the p99 wait of most seconds is 18 to 30 ms with no reader, and about the same with one that follows. During its first copy it is 30 to 100.

**Cause.** The copy takes over a core and gives the compilers new work, and loops wait behind both. It pauses only once a group's commit is over 10 ms late, when the harm is done. The changes of a whole checkpoint also reach a copying reader in one burst.

**What was done.** [The feed's page](../../decisions/applications/the-feed.md#the-floor-and-the-limits) has the changes that made a copy cheaper, and the pause. A better signal would be the time that the node's loops wait for a processor, which a primary cannot see yet.

**Test.** `FeedTest.aCopyPausesOnAFullLoopBeforeAnyCommitIsLate` is expected to fail.
