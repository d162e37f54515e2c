# A timer that waited for a slow clock lost its records

Status: fixed.

**Fixed.** A model found it by [checking level 6 from outside](../../measurements/checks/checking-level-6.md). No release had it.

A timer's records are pinned for its delay and 10 s more, in running time. From its due time on, `DueChains` holds expiry for it. That went by the time which a majority's clocks have reached, as firing does.
With two nodes down and one slow clock among the rest, that time falls behind. The timer then rightly waited, but did not count as late, so its pins ran out and its command found its records gone.

Three timers showed it, in two runs with three slow clocks. `TimersTest.aTimerThatWaitsForASlowClockKeepsItsRecords` shows that one is enough.

`DueChains` now goes by the latest time that may be true, and holds expiry while the clocks disagree. The fastest clock of all would also cover three slow ones, but then one clock that is years ahead would make every timer count as late.

## When most clocks are set back

That fix left one case: if most clocks fell by over 10 s, the present was known and early, so the timer did not count as late when its pins ran out. The cause of both was that expiry asked a wall clock whether pins still held.

| Option | Verdict |
|---|---|
| Log each fall of the agreed time, and hold the watermark back by as much | A fall during an outage looks like a shorter outage, and falls add up for ever |
| Permanent pins, which the timer's end deletes | Every checkpoint's expiry would have to look for pins, and expiry drops whole files unread |
| A second row by due time for each timer, in the group's time | Two more writes for each timer, although nearly all are unscheduled within seconds |
| **Log the greatest offset, wall time less group time, at which a timer was set** | Chosen |

A pin lasts until its timer's due time less that offset. So the first due time less the greatest offset is a group time through which every pin lasts, and no clock is read to find it.
Past it the timer counts as late, and holds or renews its records like any other. The offset is logged when it has moved by 3 s, as after an outage, so a timer pays two comparisons.

One number would delay expiry for ever after a fall. `PinOffsets` therefore keeps the offset from before the fall apart, with a time by which all of its timers are due.

`TimersTest.aTimerKeepsItsRecordsThoughEveryClockIsSetBack` fails without it. The simulator's checker used to excuse an expired record once most clocks had been wrong, and no longer does.
