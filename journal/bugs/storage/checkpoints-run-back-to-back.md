# Checkpoints logged uncommitted entries again without a break

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** In the simulator, a primary with 800 KB of entries that could not commit wrote 36 MB to its log in 2 s. That takes the disk from the node's other groups. It was not shown on real processes.

**Cause.** A round begins early once enough log awaits one. That counted the uncommitted entries that the last round had logged again, so each round called for the next.

**Fix.** Those entries count only once they have committed in every group.

**Cost.** While one group cannot commit, the memory of what others carried over may wait for the next timed round, 4 s at most.

**Tried and failed.** Never counting them. Commands then got 429 for up to 4 s after every such stall.

**Test.** `UncommittedLogScriptsTest.checkpointsDoNotLogThemAgainWithoutABreak`.
