# Checking level 6 from outside

Status: latest.

A model that had written none of level 6 repeated [the check from outside](checking-restores-and-deploys.md), and extended it to timers, messages and cancelling. Its program is kept out of the repository.
It found no lost command and no double action, and two wrong answers: [a dry run that was taken](../../bugs/cluster/dry-run-is-taken.md), and [a timer's expired records](../../bugs/applications/slow-clock-expires-a-timers-records.md).

Older fault scripts showed [retries that starved](../../bugs/effects/good-retries-among-bad-ones.md).

## The new rules

A third client sends trees of steps, which schedule, replace and unschedule timers, send messages, refuse, and call services. Each key of its jar logs every step and outcome, and the check replays those logs.
The same trees go to the built-in outbox, whose versions count the runs. The other clients now cancel calls, and give a tenth of them a deadline.

| Promise | The record fails if |
|---|---|
| P10 | A timer fires twice, never, out of order, after it was replaced or unscheduled, or before three clocks have passed its time |
| P11 | A message or its handler runs twice, never, or with no committed sender; its outcome is not that run's; or `?wait=settled` ends before it |
| P12 | A withdrawn effect acts, or was neither cancelled nor overdue; its handler commits twice; or a call that was cancelled during a pause is made |
| A chain keeps its records | A timer's command or a message's handler misses a record that had a lifetime of 200 ms |
| P3 to P5 | A timer's or message's call breaks any rule that holds for a command's |

Each of 22 errors that were planted for these rules was caught by its own.

Three old rules followed the changelog: an effect keeps only its chain's records, a restored cluster may fence before its release, and a reserving receiver takes two calls.

## The runs

These came after the three fixes, from seed 419514853 on.

| Faults | Commands applied | Effects due | Timers fired in the jar | Its messages answered | Verdict |
|---|---|---|---|---|---|
| All, with TLS | 9,233 | 8,578 | 1,342 | 1,574 | Clean |
| All but changes of members, twice as often, with an archive | 7,913 | 7,340 | 1,173 | 1,296 | Clean |
| Ten kinds, and then a restore | 11,895 | 11,172 | 1,445 | 1,894 | Clean |
| All but changes of members, with two wrong clocks and nodes that rehearse | 11,469 | 13,301 | 4,229 | 5,124 | Two timers of one key overtook earlier ones |

At that moment two nodes were restarting and one of the other three was 20 s off. A timer whose command asks for the time is then stuck, and a stuck timer holds up no other.
We read that cause from the code, since nothing logs it. The manual now names it, and the check only notes an overtaking while a clock is over 5 s from another.

## The check's own mistakes

- It took `restored` in reply to a dry run for a false alarm.
- After a crash its receiver performed reservations that had not begun, which the manual does not allow. One effect then acted while it was listed as not having done so.
- It put a timer whose time had passed at exactly `tx.now()`. A primary reads that clock once a tick, so such a timer can precede one with a delay of zero.
- It held timers to their order and their records with three wrong clocks, which P10 does not cover. One run now has only two.
- It took "it failed under an earlier primary" on a pending outcome for a failed handler. No handler had thrown, so that text can mislead. It was seen once.

## Not covered

What the last check left out, and peak load, stuck timers and messages, and their quotas. Times were not judged, since up to five clusters shared 16 cores.
