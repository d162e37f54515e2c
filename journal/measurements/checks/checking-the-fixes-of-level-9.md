# Checking the fixes of level 9 from outside

Status: superseded by [the check of level 10](checking-the-fixes-of-level-10.md).

Models that had not written the code tested real processes. Three tested 2221adad, and five then tried to break the fixes.

| Tested | Finds | Of those, caused by a new fix |
|---|---|---|
| 2221adad: the core; clients and connectors; operators' tools | 3; 7; 7 | |
| Fixes to values, workers and settings, and then the mends of those | 10, and 9 | 8, and 6 |
| Fixes to calls | 7 | 6, one of them a double charge |
| Fixes to the archive and take-overs | 5 | 1 |
| Fixes to messages, purges and forwarding | 3 | 3 |

**What it taught.** As [at level 8](checking-the-fixes-of-level-8.md), values and chosen keys broke again after each fix. The fallback to the old form of a claim caused both a false success and the double charge. Pacing slow runs at a worker is still a set of guesses: each change moved the stall to another pattern of keys. Making the simulator judge restores by the services' records paid at once, with three bugs fixed and three open.

**What held.** Of 149 scripts of older bugs, 148 passed on 2221adad. The other took one sample of statuses on a busy machine; in two more runs all of its 5,400 letters arrived. The record checker passed four runs on 2221adad, two with restores. The first tester's records left out time limits, zones, presets, workers, backups, upgrades and most promises to operators.

## Bugs whose pages claim that no fix exists

A model that had written none of these judged them, by reading. All are still listed as open.

| Page | Verdict |
|---|---|
| `client-starts-with-a-stranger`, `older-target-loses-a-messages-run` | Agreed |
| `stuck-runs-keep-their-threads` | Agreed for jars in the node's process. Processes of their own would fix it. |
| `key-chosen-before-an-upgrade-has-no-claim` | Partly: marked replays can be told apart. |
| `upgrade-keeps-a-purged-keys-refused-message` | Partly: a refusal whose answer was blanked proves its purge. |
| `restart-takes-a-new-misspelt-setting` | No: the file could mark the next jar's settings, and other unknown names be refused. |
| `sorted-carrier-undoes-an-older-jars-value` | No: the run has read the order. That is now used, if the names stay the same. |

## Not checked by anyone else

- The last mends of chosen keys, above all the purpose `ALONE` in a rolling upgrade, and those of invoices, tokens, values, settings, workers and forwarding.
- The fixes that the simulator's `Disasters` led to, a purge on a full disk, and `semel key show` after a purge.
- Not run by their tester: shared admission, clients' seeds, erasure's dates, set-aside files, erasure during a snapshot, detaching, secured take-overs and restarts of shut-out nodes.

## Checks that are still weak

- Two checks were loosened after a seed failed, and nobody else has reviewed the code. `TrueWithdrawals` lets an operator's later repeat overrule a cancellation (seed 27). `TimersFire` lets a worker's overdue timer count from its commit (seed 198). A second model did trace that seed: the run was made at 6.317 s for 6.320 s, and applied at 6.364 s, when that time was past.
- `RetriesTest`'s seeds, and the four seeds of repeats across histories, no longer play the situations that they were kept for.
- `aCopyThatArrivesWhileNodesExchangeTokensIsNotAdopted` passes without its fix.
- `Disasters` plays no purge, clock shift or accepted fork. `RestoreNoticed` is unchanged.
- `SharedKeysRun` checks draining for only one destination. `UpgradeTest` now needs a release before a refusal counts.

## Leads

- In five rolling upgrades from e93facdb, six calls were withdrawn though an equal one had acted. Three were traced to old nodes, and three were not traced.
- A gateway that strips Stripe's replay header could make a pending debit read as paid, an hour later.
- A reader that takes both a zoned time and its text through aliases gets the zone ID in the text.
- A rollback just after an upgrade may take a renamed setting's default.
- A repeat under the same ID that lies wholly inside a gap is probably in no finding.
- Begun commands may still shut queries out of a full queue.
- A deployment took 138 s while the cluster was detached from a hung bucket.
- `RestoreCommandTest` once missed its 2 s wait for the archive, on a very busy machine.
