# One clock that kept jumping ahead stopped all timers

Status: fixed.

**Found by** a model that tested 39a4d258 from outside. No release had it.

One backup's clock of five gained 6 s each half second. A timer was 17 s late, and every command that asked for the time got 429.

**Cause.** [The fix for a standstill](fresh-absence-pays-twice.md) doubted every peer that was behind the jumping clock, at each jump.

**Fix.** A jump casts doubt only on the peers that it has just left behind. A standstill of this machine always has such a jump, even if a peer's queued heartbeats spread it over several. [That one jump still costs a second](jumping-clock-hides-the-time.md).

**Tests.** In `MemberClocksTest`, `oneThatGoesOnJumpingAheadHidesItNoLonger`. `aStandstillIsNoticedThoughAPeersQueuedHeartbeatsShowNoSingleJump` guards the earlier fix, and passes with either rule.
