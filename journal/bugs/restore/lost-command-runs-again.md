# The retry of a command that a restore lost acts again

Status: fixed.

Fixed by [restoring into a new history](../../decisions/restore/restoring-into-a-new-history.md). A command that a complete archive lacks has caused nothing, and one that a restore to an earlier time drops gets 409. After a restore from an incomplete archive, its calls are [held](../../decisions/restore/action-keys.md#retries-of-lost-commands).
The test is `NewHistoryTest.theRetryOfADroppedCommandIsRefusedAndItsEffectsAreListed`. The rest of this page describes `semel recover`.

**Found by.** A model, reading the code; then shown in a unit test.

**How it showed.** A command runs after the backup, and its effect acts. After the restore its retry runs, and the effect acts again.

**Cause.** The command's idempotency record is lost with the log.

**Fix.** None is possible in the nodes. In one run the first attempt arrived after the backup, and acted. In another the network lost it.
After the restore, both runs have the same disks and the same request, and a third party cannot be asked. The effect must be sent in the
second run, and must not in the first. A fenced receiver knows a lost effect's ID, but not which command it came from.

**Tried and failed.** Two designs were weighed and not built. Refusing commands that may be older than the restore needs a time of first
sending, which a request does not carry. Deriving an effect's key from the command's helps only keyed providers, and would swallow a
different effect when the retry decides otherwise; a handler that knows better can already choose its key.

**Test.** `LostHistoryTest.theRetryOfACommandThatARestoreLostDoesNotActAgain`, which is expected to fail.
