# A timer that waited for a slow clock lost its records

**Fixed.** A model found it by [checking level 6 from outside](checking-level-6.md). No release had it.

A timer's records are pinned for its delay and 10 s more, in running time. From its due time on, `DueChains` holds expiry for it. That went by the time which a majority's clocks have reached, as firing does.
With two nodes down and one slow clock among the rest, that time falls behind. The timer then rightly waited, but did not count as late, so its pins ran out and its command found its records gone.

Three timers showed it, in two runs with three slow clocks. `TimersTest.aTimerThatWaitsForASlowClockKeepsItsRecords` shows that one is enough.

`DueChains` now goes by the latest time that may be true, and holds expiry while the clocks disagree. The fastest clock of all would also cover three slow ones, but then one clock that is years ahead would make every timer count as late.
So if most clocks are set back by over 10 s while a timer waits, its records can still expire first. The manual says so.
