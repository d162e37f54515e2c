# An action belongs to one key, and is emitted once

Status: in force.

**Problem.** A handler could choose the provider's key, so two effects in any two groups could be one action. Each [claimed](claiming-chosen-keys.md) the key at a third group before every call, verdict, withdrawal and operator's decision. That took 1,180 lines in six classes, and branches in 30 more files. Every fix added a state to the claim, and 66 bug pages mention it. Ten were open: six wrong answers or double actions, and four stalls. No example used the feature.

**Decision.** `once(name)` takes a row under the application key, in the decision that emits the call. A second emission fails its run. Equal calls cannot exist, so nothing asks another group, and the outbox knows only that closing an effect ends its hold on a row.

| Option | Result |
|---|---|
| Mend the ten bugs | Four of their pages record a fix that was tried and undone, or give the reason that none fits. |
| Keep the text, and let only a key's first claimant call | Rejected on paper. It keeps the claims, and with them the lost claim, the starved claims and both bugs of old keys. |
| Keep `withIdempotencyKey`, and hash its text with the application key | Rejected. Two application keys that share a text would then pay twice in silence. |
| **A row under the application key** | Chosen. It also guards fenced and at-most-once calls, and saves two commits a call. |

**Attacks.**

| Attack | Answer |
|---|---|
| Drop the second emission quietly | That loses a refund under its charge's name. The run fails even if the handler catches the exception. |
| The row expires under an unknown effect | It is permanent while an effect holds it, and gets its lifetime in the entry that closes that. |
| The row expires before the provider's key, and a later action gets the old answer | It lasts for twice the longest `key-lifetime`, as an idempotency record does. |
| **A failed run is retried until the row expires, and then emits** | Found on paper while writing this. An outcome handler is retried for ever, and a webhook's event for days. So a failed run that will be retried makes every taken name that it has met permanent. Renewing the row was rejected: retries can be paused for longer than it lasts. A refused client's command is not retried, so ordinary races leave no permanent row. |
| A withdrawn call's handler emits the name again, and closing the old call frees it | The old row gives up its field in that entry. The same holds for a kept refusal, which is closed a second time when it is discarded, and for a call that is repeated under a new ID. Freeing the name when the withdrawal is logged was simpler, but a restore can reopen an unheard withdrawal. |
| A purge frees the name, or leaks it | The row is in a system table, under a hash. No text is stored, so `effects show` cannot print the name. |
| An old jar's canonical constructor passes its key as a name | The component is the record's last, so the descriptor differs, and the jar is refused. |
| A worker decides on a stale `hasEmitted` | Its answer lists the names that it asked about, and they are checked as its records are. |
| A stored `then` finds its name taken, and nobody can mend the built-in handler | The command is refused if it is taken already. Otherwise the follower is skipped, and it must have a `name` whose outcome says so. Its `otherwise` does not run, since the action has not failed. |
| A group at level 11 | Emitting is refused with 429, and asking gives no. |

**Restores.** The first plan carried a dropped history's row over as taken, and freed it for the chain that had emitted it. That needs a judge of which run is the twin. Without one, a handler that asks first skips its call and never hears an outcome, and one that does not ask fails for ever. So a restore writes a second row, *dropped*. The name is free, as the restored records say. Its call takes the ledger's outcome if there is one, and otherwise becomes unknown. Sending it under the equal key was rejected, because the twin's time does not bound when another run first used that key. An operator's `repeat` still did so, and [read the dropped call's answer](../../bugs/restore/repeat-takes-a-dropped-names-answer.md). It is now refused.

A withdrawal that a restore drops had freed its name, so that call is reported as in doubt, and not as one that never acted.

After an incomplete restore these calls are held like any others, and `stable-names` covers their names. What remains cannot be closed: the lost entries were the only record that the name was used.

**Old calls.** One with a chosen key becomes unknown as it is loaded or emitted, and cannot be repeated: any other call may have used its key. An old primary's claims are parsed and dropped. It then waits, and takes no operator's word. Giving such a call up waits until no older node is heard, because that node may still send an equal call.

**Cost.** A run that names no action does one null check for each call. Closing an effect tests one bit of its fields.

**Tests.** `OnceTest`, `OnceRestoreTest`, `FormerChosenKeysTest`, `ParcelTest`, `JarFindingsTest`, and cases in `OutboxApplicationTest` and `WorkerRunsTest`. The simulator's `OnceRun` replaces `SharedKeysRun`: commands, timers, messages and outcome handlers race for each name, under faults, purges and up to two restores, in a jar or a worker. Planted mistakes `25d`, `25f` and `25g` each fail it within ten seeds, and `25h` within 30.

`25h` was missed at first, which showed that the run's worker did nothing: its commands and outcome handlers had the same names, and `FakeWorker` keeps one map. The run now fails if no action is sent. 4,500 seeds of it are clean.

Fourteen guards were removed at once, and the tests of twelve failed. Two passed at first: their calls had outcome handlers, whose wait holds back all expiry. They now use calls with none.

Three real nodes were rolled from b3d71c79 while 559 calls with chosen keys were accepted, two to a key. No node halted and nothing acted twice. 135 effects became unknown, among them a stored follower's and a timer's, and all others succeeded.

## Details at 2.0.0

[A later decision](a-name-lasts-while-it-is-needed.md) gives failed runs and stored effects holds of their own.

If a run fails after it has met a taken name, or a webhook's event is refused after that, the name stays taken for good, so that no late retry emits it.
