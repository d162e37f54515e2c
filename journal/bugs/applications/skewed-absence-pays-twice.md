# A standstill went unnoticed if the member that died was a little slow

Status: fixed.

**Found by** a model that tested 3f0e2f5b from outside. No release had that commit.

A backup whose clock was 6 s slow died, and the primary's machine then stood still. A keyed call was repeated with an expired key, and acted twice.

**Cause.** To spare [a racing clock](jumping-clock-hides-the-time.md), a jump cast doubt only on peers that had agreed with the jumping clock. The slow one had not.

**Wrong guess.** That a clock which is over 5 s off counts among the wrong minority anyway. A key's lifetime allows a twentieth of itself, which is far more.

**Fix.** That change is undone, so a jump casts doubt on every peer that is behind it.

**Tests.** `MemberClocksTest.aStandstillIsNoticedThoughAMemberThatLeftWithItWasAlreadySlow`. Beside it, `aStandstillIsNoticedThoughAPeersQueuedHeartbeatsShowNoSingleJump` passes with either rule.

**Since then,** [Only a fresh answer says that a time has not passed](../../decisions/effects/fresh-clocks.md) has replaced that fix. These runs are now cases of `TimedRoundsTest`.
