# A settled command got 202 while another service had a backlog

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** A command whose one call had ended waited out its timeout, and so did every repeat.

**Cause.** Only the highest command ID on disk was known, so every earlier command counted as open.

**Fix.** `StoredCommands` follows the spills and loads of each command that a client waits for. If the command may have had effects on disk
before that, one pass over the stored rows looks for all such commands.

**Cost.** Repeating a command with `?wait=settled` beside a backlog reads that backlog once.

**Tried and failed.** Keeping the command ID of every effect on disk was rejected: memory would grow with the backlog.

**Test.** `BehindABacklogTest.aCommandSettlesWhenItsOwnEffectsHaveClosedAndNoSooner` and `aWaitGoesOnWhenItsEffectIsSpilled`.
