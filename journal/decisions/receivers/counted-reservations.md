# A reservation acts only once it is counted

Status: in force.

## The problem

A service that acts outside its store reserves the effect's ID, acts, and stores the outcome. If it fails before any reply has counted that reservation, and comes back from a backup,
neither side has a trace of the action, and [the repeat acts again](../../bugs/restore/restore-hides-an-unreported-action.md). A restore can show only if the sender has committed something that the
receiver wrote after the backup. The backup may be from just before the reservation, so that something must be the reservation itself, and no allowance in advance can do.

## Options

| Option | Why not |
|---|---|
| Make every unanswered effect unknown when the receiver's clock changes | Each ordinary restart would need an operator |
| Hold the call open, and pass the count on the lease's renewals | Up to two renewals, or 670 ms, for each effect. Polling instead costs a call and an entry every tick. An action could also start long after its call had timed out. |
| Give a ticket on the first call, and reserve on the second | A backup from between the two has the count and no mark, so its restore is hidden again |
| **Reserve on the first call, and act on a second that shows the count** | |

Only the last was built. Both calls are ordinary effect calls, so the fence and the lease are checked when the action starts. The effect keeps its slot between them, as a third party's does while its mark commits.
`taken` leaves out a reservation that has not begun, or a new primary would wait for it for ever. A call that shows a higher count than the store has gets `restored`, which also covers a
machine that is put back with its memory and so keeps its clock. A call with no count acts at once, so nodes and receivers can be upgraded in either order.

## The price

Three nodes, one group and two receivers on `FileJournal`s shared four cores with a Python client. The receivers had the old and the new library, and took turns. These are the last three of five rounds.

| | One call | Two calls |
|---|---|---|
| One effect, from its command until it has settled; median of 60 | 3.9, 3.8, 4.1 ms | 5.2, 4.8, 5.2 ms |
| Effects a second, with an action that takes no time | 10,200, 9,800, 9,900 | 5,700, 5,500, 5,800 |

A receiver that commits its action with the ID still takes one call. That call has one more header, whose value does not change.

## What nearly went wrong

A lease rested only on a fence's reply that showed the highest count so far. Effects' replies now raise the count all the time, so under load hardly any would have qualified.
That comparison is now among control calls alone.

The simulator's checker used to excuse a reservation that no reply had counted. It no longer does, and catches a receiver that acts on the first call at seed 36.
