# One clock that jumps ahead hides the time for a second

Status: fixed.

**Found by** a model that tested [the fix for a standstill](fresh-absence-pays-twice.md) from outside. It is that fix's cost.

When one member's clock leaves the others behind by over 5 s, timers and calls with deadlines wait for a second, and a command that asks for the time gets 429. A clock that was set 10 s ahead and back every 5 s refused 21% of such commands. One that gained 6 s each half second stopped all timers for as long as it did.

**Cause.** Until the other peers have been heard afresh, the jump looks like a standstill of this machine during which they died. Their queued heartbeats look fresh, so the node waits a second.

**Tried and undone.** Doubting only the peers that a jump had just left behind spared the racing clock. But it [let a call act twice](skewed-absence-pays-twice.md).

**Left to try.** A heartbeat that echoes the receiver's last one would show itself to be fresh after one round trip. That changes the protocol.

**Why the fix stays.** Without it a keyed call acted twice.

**Fix.** [Only a fresh answer says that a time has not passed](../../decisions/effects/fresh-clocks.md). A jump now costs one round trip, for which a command waits and is not refused. Timers do not wait at all.

**Tests.** `PausedPrimaryScriptsTest.aClockThatKeepsJumpingAheadRefusesNoCommandThatAsksForTheTime`, and `TimedRoundsTest.aBackupsClockThatGoesOnJumpingAheadCostsOneRoundEachTime`.
