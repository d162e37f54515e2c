# Overlapping prunings reported a missing object

Status: fixed.

**Found by** a model, in the statuses of `real-peak`: 15 nodes, a starved bucket, and a retention of 4 minutes. The previous release had it too.

**How it showed.** Twice a node warned that it could not prune, because a segment was missing. No restore had been tried, so this might have been a hole in the backup.

**Cause.** Group 0's primary prunes, and a pruning goes on after its node has ceased to lead. Group 0 went to node 1 at second 2,574 and to node 3 at 2,627, and they warned at 2,588 and 2,633. A new primary begins at once, and searches the segments that the latest manifest keeps. If its predecessor stores the next manifest meanwhile, it rightly deletes some of them. The run's archive was not kept, so only these times and the test tie the warnings to that race.

**What it did not do.** I suspected wiped nodes that reuse a stream, and checkpoints that come late. Neither lets pruning delete too much:

- A pruning deletes only after it has claimed the next manifest's number, and only what that manifest leaves out. That is whatever ends before each group's first kept checkpoint, however old that is.
- A wiped node takes over the marks of its stream's last segment, so they never fall, and the search stays sound.
- The failed pruning was tried again after 5 s, and checkpoints do not depend on it. The warning stood until the next pruning had ended.

**The same race in readers.** `semel backup verify` could report a missing segment of a sound archive, and a restore or a standby's round could fail, since they search from a manifest too. In the test's small archive, where idle streams expire, a pruning before 83 of a verification's 164 requests gave a false fault. It also took segments that expired before it came to them for a gap.

**Fix.**

- A pruning that meets a bad object gives up silently if another node has stored a manifest since. Otherwise it reports the object as before.
- A reader's search goes on from the first segment that is kept now, if that segment shows that nothing wanted came before it. If not, it still fails. To go on in every case would turn expired entries into a gap, at which a restore may stop without an error.
- A stream's end is looked for again if the stream has grown.
- A verification names no gap before a group's first checkpoint as of its end. If its replay fails and there is a newer manifest, it replays once more by that.

I rejected a second attempt after any fault: three prunings can overlap, as group 0 changed its primary six times in ten seconds.

**Still possible.** A restore or a standby's round fails if what it wants expires while it reads, or is in the very first segment that is kept. It says that an object is missing, and can be run again.

**Tests.** `OverlappingPruningTest` lets a rival prune before each request of a pruning, and then replays every group from its first checkpoint. It does the same to a verification. Without the fix both fail with the run's message.

**With real processes.** The record checker ran twice for 150 s, changed to seven nodes and a retention of 16 s, with 16 groups. It wiped 23 nodes, paused 46, and froze the archive's folder 15 times. After 100 s each run verified the archive under load, and restored its end onto seven new nodes, once from a standby. Both records held, with 11,047 acknowledged commands. The second verification named a gap of 7 s at the retention's edge, when the archive had been up, and that led to the fix for gaps.

I then thought that the case above was too rare to mend in a verification. A third run verified without pause, and 2 of 18 verifications reported a missing segment that the next did not. Each followed a freeze as long as the retention, after which one pruning reaches the latest checkpoints. With the second replay, the same seed gave 0 of 25. Both runs restored, and their records held.
