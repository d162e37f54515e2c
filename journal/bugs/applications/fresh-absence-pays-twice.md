# A paused machine repeated a keyed call after two backups had just died

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** Two backups of five died, and within 5 s the primary's machine stood still with both of its clocks. For 5 s after it woke, a keyed call was repeated with an expired key and acted again, `tx.now()` was 40 s slow, a timer of 30 s fired after 9 s, and a call started 26 s after its deadline.

**Cause.** A peer counts as heard for 5 s of this node's monotonic clock, which had stood still. The dead members' clocks were run on by it, and made a majority with the primary's. [The earlier fix](two-paused-machines-send-a-late-call.md) tested only members that counted as absent.

**Fix.** When a peer's clock jumps, each peer whose clock it leaves behind stops counting until it is heard again a second later. That second passes over heartbeats that had queued up.

**Cost.** A peer's clock that is really set ahead by over 5 s looks the same, and [hides the time for a second](jumping-clock-hides-the-time.md).

**Not chosen.** Counting the very next heartbeat: one of a member that died during the standstill may be read last. A node that has heard nobody since it woke is [another bug](woken-machine-calls-before-it-hears.md).

**Tests.** In `MemberClocksTest`, `membersThatLeftAsAStandstillBeganNoLongerCountAsHeard` and `aBackupsClockThatJumpsAheadHidesTheTimeForOneSecond`.

**Since then,** [Only a fresh answer says that a time has not passed](../../decisions/effects/fresh-clocks.md) has replaced that fix. These runs are now cases of `TimedRoundsTest`.
