# Two checks forbade what the manual allows

Status: fixed.

**Found by.** Seeds 27 and 198, once a change to the archive had moved them. A model traced them.

| Seed | What happened | The check now |
|---|---|---|
| 27 | An operator repeated a cancelled call that was unknown because of its shared key | `TrueWithdrawals` lets a repeat that follows the cancellation overrule it. |
| 198 | A worker's run set a timer for 6.320 s, and committed at 6.481 s. A time in the past counts as now, so another timer fired first. | With a worker, `TimersFire` lets a timer that was due before its commit count from then. |

**Test.** Those seeds, in `SimulationTest`, until they move again.
