# A group is down while a member that its majority needs takes a snapshot

Status: open.

**Found by.** A model, testing from outside at peak load.

**How it showed.** Groups stayed down for 20 to 33 s with three members up, one of which had been away. In the simulator the outage lasts as long as
the snapshot.

**Cause.** A member acknowledges only a log without gaps. Until its snapshot is installed, the others cannot make a third durable copy of any entry.

**Fix.** Only in part. A snapshot is needed less often, since [a new primary has kept the log](new-primary-kept-no-log.md). Such a member [gets
that log 16 times as fast](awaited-backup-catches-up-slowly.md), and a snapshot [no longer starts again](large-group-never-catches-up.md)
because of writes or [a slow link](snapshot-over-a-slow-link.md). [Twenty such snapshots](../../decisions/replication/a-majority-that-needs-a-snapshot.md) now travel at once.
That page has the times at the peak, and a fourth design that is safe on paper.

**Tried and failed.** Letting the member acknowledge entries after a gap was worked through on paper, and not built. Its acknowledgement of one entry
would no longer cover the earlier ones, and a view change could choose a log whose beginning no running member holds. That changes the log's format
and the argument for safety. So does [a detached tail](../../decisions/replication/snapshot-window.md#acknowledging-before-the-snapshot-is-whole).
[A member with a log and no rows](../../measurements/faults/a-returning-node.md#acknowledging-before-the-snapshot-is-whole-a-third-time) could lose entries.

Lifting the pace of a snapshot that a majority awaits would pass the test, whose pace stands for a narrow link. It would change nothing on a real node, which paces those at 1 GB/s.

**It is not inherent.** While only one member lacks rows, every entry is still on three disks. But each design needs a new record in the log, and a new argument for the view change.

**What is left.** The 11 to 18 s of silence after a power cut of all five is still unexplained. The protocol takes about 2 s of it in the simulator.

**Test.** `BadLinkScriptsTest.aMajorityServesWhileOneOfItsMembersTakesASnapshot`, expected to fail.
