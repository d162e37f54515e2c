# A purged key's calls and messages are marked in their own rows

Status: in force.

**Problem.** An *orphan* is a call or message from before its key's purge. Its outcome handler must not run, and its bytes must go when it closes. Only the purge's row said which those were, so the row stayed while any earlier effect was open. That [deadlocked](../../bugs/applications/purging-outcomes-block-each-other.md), and [left messages unerased](../../bugs/applications/purge-keeps-a-refused-message.md).

| Option | Why not |
|---|---|
| Exempt outcome handlers from the limit of 10,000 rows | Each new primary loads the whole table, which would have no bound. |
| Keep a row only for its own key's effects | Messages whose commands purge could still wait for each other, and an outage could still stop all purges. |
| Drop the bodies of every refused message | Operators are told to read them. |
| **Mark each orphan, and then delete the row** | Chosen, and the only one built. |

Once a purge's records are swept, one pass reads the group's calls and then its messages, for all the purges that wait. A new primary starts it again. A message can move to a state that the pass has left behind, so every move during a pass is tested too. The row goes only at feature level 8, since a primary of level 7 does not know the mark. Rows that level 7 left are passed like any others, so an upgrade ends an existing deadlock.

Two mistakes were made on the way. The pass skipped the store if no queue had a stored effect, but that count leaves out kept refusals; the test with markers showed it. And a slow pass would have marked what a second purge of the same chain emits, since a chain keeps its command's ID.

**Cost.** Only purges pay. Each batch of them reads the group's stored calls twice and its messages once, where each purge used to read the calls once. Each orphan's row is written once more.
