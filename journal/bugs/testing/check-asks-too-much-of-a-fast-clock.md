# The simulator asked a key of 3 s to survive a clock that was 2 s fast

Status: fixed.

**Found by** the seed 6014081 at 79ad4966.

**How it showed.** A primary whose clock was 1.8 s fast marked a keyed call, which acted. Its group had no primary for over 3 s. The next one took the key for 1.9 s old, sent the call again, and the provider acted twice.

**Cause.** A primary's clock passes for right while it is within 5 s of the others. So P3 asks that all clocks are right if `key-lifetime` is under 100 s, and the simulator's is 3 s. The check excused a repeat only if half of the clocks were wrong.

**Fix.** It also excuses a repeat by a later view, if a clock had been fast by between a tenth of the lifetime and 5 s before the first action. A clock that is slow, or faster than that, excuses nothing by itself.

**Test.** `EffectCheckersTest.oneClockExcusesAKeyedRepeatOnlyIfItPassedForRightAndPostdatedAnEarlierViewsCall`, and the seed in `SimulationTest.seedsThatOnceFailedAreClean`.

**Checked by** a model that had not written it. The double action is real but outside P3, so the old check was wrong. The excuse lasted for ever, and now ends one lifetime plus the clock's lead after the first action: `aFastClockExcusesNoRepeatThatIsLaterThanItsLeadExplains`.
