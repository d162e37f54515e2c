# A primary that was put back kept other entries than its group had committed

Status: fixed.

This fix was replaced by [the hash chain](../../decisions/replication/hash-chain.md).

**Found by** a model, while trying a fix for [a machine that is put back by a moment](put-back-by-a-moment.md).

**How it showed.** In the simulator, a primary acknowledged a command, lost power at once, and was put back with its memory to before that command. It took
new commands while the other four went on to a new view. It then rejoined, and when it led again the acknowledged command was gone. One faulty machine was enough.

**Cause.** It had written the same op of the same view a second time. Logs are matched by op and view, so it took its own entry for the committed one. Its peers
had not yet heard a checked offset that it lacked.

**Fix.** Entries that a replica wrote as primary in this boot, and has not seen commit, no longer match by op and view. It asks for them again and compares their
bytes. If one differs, its disk takes a new identity. No message or format changed.

**Cost.** A deposed primary is sent its uncommitted entries again, which takes one more round trip. It needs a snapshot if they have left the new primary's memory,
as it did before whenever its log was the longer one.

**Tried and failed.** On paper: doing the same after a restart. The stored commit number lags, so after a power cut idle groups would need snapshots.
The first version asked by naming a shorter log than it had, which the simulator rightly took for a lost entry (seed 90486). It now names its last op with a view that matches nothing.

**Test.** `OldDiskScriptsTest.soIsOneThatAloneStoppedAtOnce`. No real machine was put back: that needs CRIU 4.2, and Debian has 3.17.
