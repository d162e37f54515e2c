# A target that is put back to an older snapshot loses a message's run

Status: accepted. [A second check](../../decisions/design/three-limits.md) found no fix either.

**Found by.** A model, reading the code.

**How it showed.** Every disk is put back from snapshots, and a target's group is older than its sender's. The sender has handled the answer and closed the message, and the target lacks the run. The sender warns at the target's next batch.

**Cause.** No disk holds the run or the message any more.

**Two runs that look alike.** The target's snapshot is taken. In one run the sender then sends "add 1", and in the other "add 2". Both get the same reply and close. The sender's log is freed after a checkpoint, and its snapshot is taken. The stored rows are equal in both runs, and the right sums differ.

**What was considered.** Keeping closed messages for a time would only move the limit, since snapshots can be any time apart, and would keep purged keys' inputs. An archive has both logs, and its restore cuts them so that they fit.

**With an archive** the target's answer left only once its run was archived. So the target [forks](../../decisions/restore/one-history-one-log.md), and gives no answer without the run: `RestartedMessagesTest.withAnArchiveATargetThatRestartsFromOlderDisksGivesNoAnswerWithoutTheRun`.

**Test.** `RestartedMessagesTest.aClosedMessageKeepsItsRunIfItsTargetRestartsFromOlderDisks` is expected to fail.
