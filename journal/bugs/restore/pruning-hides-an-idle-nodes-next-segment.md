# Pruning hid an idle node's next segment

Status: fixed.

**Found by** a model that tried to break [the expiry of a lost node's segments](purged-value-stays-in-a-lost-nodes-stream.md), which caused it. No release had it.

**How it showed.** A node led nothing for a retention, and one write of the pruner failed. When the node led again, the archive lost its first segment, and counted as complete.

**Cause.** I had reasoned that the first filler stays for ever, so that the idle writer finds its number taken. But after one filler the next pruning added two more, and the one after that deleted the first.

**Fix.** Pruning adds only as many fillers as make the last two segments empty.

**Test.** `LayoutTest.anIdleWritersNextNumberStaysTakenThoughPruningWasInterrupted`.
