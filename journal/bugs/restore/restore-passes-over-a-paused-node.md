# A restore gave up the newest copy when its node paused

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by.** A model, testing from outside.

**How it showed.** The node froze for 5 s during `recover copies`. The groups served from older copies, and then stopped for a lost commit.

**Cause.** The failure detector's word stood for the operator's `--without`.

**Fix.** That of [the interrupted restore](interrupted-recover-drops-the-newest-copy.md): members wait for a named log, not for nodes
that are up.

**Cost.** None.

**Test.** `RestoreTest.anInterruptedRestoreWaitsForTheNewestCopyEvenAcrossAPowerCut`.
