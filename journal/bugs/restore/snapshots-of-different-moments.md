# Disks from different moments lose or repeat a message's run

Status: open.

**Found by.** A model, reading the code.

**How it showed.** The manual admitted it. Every disk is put back from unmarked snapshots, and a sender's group is older than its target's. A message that had run and closed is open again, and runs a second time. If the target's group is the older, a run is lost although its sender has the answer. Nothing reported either.

**Cause.** Groups store how far they have heard each other's logs, but only a restore from an archive compared that.

**What is done, and what is left.** Each batch now names the op of its sender's last full restart. A group that had heard that op before the restart logs a warning, and makes the sender's earlier messages unknown. That costs 14 bytes a batch. A lost run is only reported, and only once the two groups exchange a message. Nothing is noticed if the same snapshot is put back twice, or if the group restarts again, with a log that has grown past the loss, before it is next heard: a log remembers only its last restart.

**Test.** `MessagesTest.aMessageIsHeldIfItsSenderRestartsFromDisksOlderThanItsTargets`. `aMessageIsHeldThoughItsSenderRestartsAgainBeforeItIsHeard` is expected to fail.
