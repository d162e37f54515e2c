# An unknown call no longer waited for a lost history's attempt

Status: fixed.

**Found by** the former rules, which ran [beside the new ones](../../decisions/effects/call-rules.md): one of 50,020 orders in 1,500 seeds. No checker saw it, and no release has had it.

**How it showed.** After a restart of every member, a timer's keyed call became unknown. An operator could give it up at once, while a lost history's attempt might still be running.

**Cause.** The rules forget the past of a call that is unknown, its restart included. The outbox asked that state whether earlier calls must be waited for. An inherited call waits anyway, but a timer's call is new.

**Fix.** The outbox asks the row, as it did before.

**Test.** `FullRestartTest.norCanATimersCallThatHasBecomeUnknownHere`, which failed before the change.
