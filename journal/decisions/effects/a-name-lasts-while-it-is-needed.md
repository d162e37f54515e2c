# A once name lasts while anything needs it

Status: in force.

**Problem.** A [name](emitting-an-action-once.md) had one row, which could not say who needed it. An open call and a failed run both made it permanent, so closing the call undid the other. A stored effect had no hold on it at all. Outside checks showed [five double actions](../../bugs/effects/once-name-lapses-while-it-is-needed.md) and [two stalled sequences](../../bugs/applications/queued-name-can-be-used-again.md).

**Decision.** Each kind of holder has a fact of its own.

| Holder | Its fact | It ends |
|---|---|---|
| An open call | The name's row, as before | With a lifetime, when the call closes |
| A run that has met the name and may be retried | A row that keeps the name for good, written at `Runner`'s one exit. For [a queued name](../../bugs/effects/name-met-while-queued-lapses.md) it counts only once a call has taken that. | Only by the call's withdrawal |
| A call in a sequence | A mark, which is a record of its key. The name counts as taken. | At its turn, or by a purge |
| An undo, or a follower in the built-in outbox | A count in the same mark, which blocks nothing. A name that is both emitted and watched is kept for good. | At its turn, by `commit`, or by a purge |

Marks are records so that purges and restores need no new code. They hold the name's text, which a purge erases.

| Option | Verdict |
|---|---|
| Take the name's row when the effect is stored | Most undos are never sent, so they would block a refund by hand. A purge could not find the row, which is under a hash. |
| Tell the sequence's handler of each dropped call | The second command would still get 200, and debit its wallet. |
| The node writes marks when a library checks an effect | Older workers would gain too. But the node does not see a saga's `commit`, so each such order would leave a record, and an older `hasEmitted` would say no to a name that then fails the run. |
| Report marks to workers as emitted names | An older worker would drop its own call at its turn. |
| Let the name lapse when its last watcher goes | That needs a write to a row that the run has not loaded, for a case that is rare. |
| Read each undo at `commit`, to find its name | 32 undos may hold 8 MiB, and a worker is shown at most 4. So a saga keeps a stack of its names. |
| One record with all of a saga's names | It was built first. Each step rewrote it, so a saga with thousands of named undos passed its limit of bytes. |

**Earlier releases.** A node stores no mark and no kept row below feature level 13, since an older primary would leave a mark behind. For an older worker the node clears a queued mark itself. Effects that were stored without marks behave as before, except that a sequence drops at most eight spent calls in a run. It then sends its own key a message that does nothing, whose outcome goes on. A timer was simpler, but expiry and `settled` rely on an effect being open while others wait.

**Cost.** By count, not timed: each name that a run asks about or emits costs one more look-up of a row that is nearly always absent, and a user's name one more of its mark. A queued name and an undo's each cost a small record. A run that uses no name pays one test of a prefix for each write. More ends of a run now keep a name for good, such as a 429.

The Java test kit now lets a name lapse after 7 days, since it had hidden this bug. The TypeScript kit lets nothing expire.

**Tests.** `NeededNamesTest`, `OutboxApplicationTest` and `flows.test.ts`, with the planted mistakes 25i and 25j.
