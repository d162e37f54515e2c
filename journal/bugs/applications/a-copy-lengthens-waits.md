# An export's first copy lengthens commands' waits

Status: open.

**Found by** a model, with `bin/larkfield bench --feed`.

**How it shows.** At 20,000 orders a second on 16 cores, the p99 wait of most seconds is 18 to 30 ms with no reader, and about the same with one that follows. During its first copy it is 30 to 100.

**Cause.** The copy takes over a core and gives the compilers new work, and loops wait behind both. It pauses only once a group's commit is over 10 ms late, when the harm is done. The changes of a whole checkpoint also reach a copying reader in one burst.

**What was done.** [The feed's page](../../decisions/applications/the-feed.md#the-floor-and-the-limits) has the changes that made a copy cheaper, and the pause. A better signal would be the time that the node's loops wait for a processor, which a primary cannot see yet.

**Tried and failed.** Pausing a copy by its loop's busy share, with three nodes at 2,500 orders a second on four cores. Of 256 pages, 29 met a late commit, and only one a loop that was over 80% busy. So a pause on a full loop would pass the test below, and change nothing.
A limit of 30% covered all 29. In one run with it, the p99 wait of the copy's first five seconds was 49 ms, against 52 before. Without, it was 155 against 83. The copy took 30 s against 24. These runs differed too much to prove a gain, and any steady load above that limit would hold a copy to one page in 4 s, so it was not kept.

**Built, and not measured.** Letting a node read only one page of a copy at a time, in a `ReadLane` of one thread, in place of the pause. The pause holds a copy at the peak to 8 MB a second, which is probably why it never ends, while one thread would bound the harm and still get on.

**Test.** `FeedTest.aCopyPausesOnAFullLoopBeforeAnyCommitIsLate` is expected to fail.
