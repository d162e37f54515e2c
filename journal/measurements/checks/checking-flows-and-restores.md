# Checking flows and restores from outside

Status: latest.

A model that had written none of the code listed [the promises](../../../docs/guarantees.md) afresh, recorded what clients and services sent and got while nodes failed under load, and judged the record by 110 rules.
Its program follows the manual, and is kept out of the repository. **It found one new wrong answer, after a restore from an incomplete archive, which is now fixed.** It found no other loss or double action than the known one, and no node halted.

## The promises

| Promise | The record fails if |
|---|---|
| P1 to P8 | [As before](third-outside-check.md#the-promises-and-their-rules) |
| Timers (P10) | One fires twice, never, out of order, after it was unscheduled or replaced, before three clocks have shown its time, or without its records; or two wrong clocks move `tx.now()` |
| Messages (P11) | One runs twice, never or with no committed cause, or its outcome is not that very run's reply |
| Deadlines and cancelling (P12) | A withdrawn call acts, or was never called off; or one starts that was called off while certainly unsent |
| Shapes (P13) | Two attempts differ in method, header, path, body, ID or key |
| Webhooks (P14) | An event commits twice, gets 200 without a commit, or runs with a bad signature |
| The feed (P15) | A line is no committed record, ops fall, `current` lacks an acknowledged write or mixes two states of a key, or a cursor outlasts a restore |
| Deploys | A group mixes jars, or runs another than the deployed one |
| Zones | A group has three members in one, or is silent for the 9 s that one is without power |
| Restores | A call acts twice across histories; more than the last commands are lost; or `--at` keeps a later command, or does not list its calls |

## The method

Each of five or seven nodes has its own network namespace, ext4 disk and wall clock, on one machine. The faults are kills, power cuts, pauses, splits, lossy links, bad disks, clocks that step by up to half an hour, changes of members, and failing services.
The load is 40 to 300 requests a second on uneven keys. An operator settles unknown effects as the manual says.

Clients send random scripts of calls, timers, messages and cancellations. Every run of a handler appends a numbered step to its key, with the machine's monotonic time and its jar's number.
So a key's records are its whole history, which the check replays against the scripts. Some paths, targets and timers' names get a time, a UUID or a random word at each run.

## What it found

The archive was put back by 7 s, and clients sent their lost commands again before the release. Each row is one run.

| Build | Calls of the lost history that were emitted again | Keyed calls that acted twice | Others that did | Keyed calls that read as withdrawn, but had acted |
|---|---:|---:|---:|---:|
| d537c35a | 461 | 10 | 160 | 39 |
| With [the fix](../../bugs/effects/what-level-6-leaves-open.md) | 704 | 0 | 0 | 0 |
| The same, with `stable-names` | 566 | 0 | 0 | 0 |

The manual admitted the double actions. The last column was new: a retry's call whose deadline had passed was withdrawn, although the old cluster had made it under the same key.
The fix also held after an import of old folders, after a power cut of all nodes during the hold, and across two restores in a row. It rests on the operator's word that retries are over, which these clients kept true.

Fourteen further runs, on d537c35a, the fix and d6467813, had 167 faults, 38,098 commands, 55,378 actions, 30,453 timers fired, 26,305 messages, 12,995 calls withdrawn and 1.2 million lines of the feed.
Over 1,000 of the timers waited while a clock stepped back.
Seven more runs did not finish, at a load average of 260 on 16 cores, and were not judged. The machine was too busy throughout to judge any wait.

## Can the check fail?

Each of the 110 rules caught an error that was forged into a record. One run was also made on nodes with five planted mistakes:

| Mistake | Result |
|---|---|
| An unscheduled timer resumes (`91b`) | Caught, by 3 timers |
| A timer's records are not pinned (`91f`) | Caught, by 277 |
| A clock that is set back still counts (`91g`) | Caught, by 25 |
| Receipts are not inherited (`95b`) | Caught: 21 messages ran twice |
| A copy reads an older store (`98b`) | **Missed.** Its readers seldom copied. Slow readers were added, but not tried on the mistake. |

## The check's own mistakes

- Its mock listed reservations that had not begun in `taken`, against the protocol, so those effects waited for ever.
- It took six timers for lost. They were set while most clocks were half an hour ahead, and a time in the past counts as now. **They therefore stay half an hour late once the clocks are mended.**
- It objected to four calls that a dropped history had withdrawn. The manual keeps those withdrawn, and the rule now demands that they are listed.
- It told histories apart by time, and so blamed the new cluster for an old reservation. It now goes by the sender.
- It applied the rule for planned hand-overs to a restore.

One inherited rule was dropped, since an open effect now keeps only its own chain's records.

## Scripts of earlier bugs

Each of 168 scripts starts a small cluster and provokes one earlier bug. They were run once on d6467813, at load averages of up to 550, and 158 passed.

| Scripts | Why they did not |
|---:|---|
| 4 | They were already known to judge nothing: two reject a safe design, and two no longer reach their trigger. |
| 3 | They ran out of time, or got 503 while they set up. |
| 1 | Two commands got 503 where only 413 and 429 are allowed, at a load average of 350. No node died. |
| 1 | It counted one freeze as two, by a race of its own. |
| 1 | It needs CRIU, which was not installed. |

## Not checked

Limits and full disks (P9), purges, workers, OAuth and signing, upgrades, regions, buckets, restored receivers, the Java client and receivers, peak load, and an archive whose groups have lost different spans.

## The last runs

On `f64dcd91`, ten runs with new seeds broke no rule: 100 faults, five restores, 31,381 commands and 39,494 actions. All 110 forged errors were caught.
Their run with every fault was short of CPU, so three more followed, with 132 faults. **One of those failed** the rule that no outcome handler fails, with seed 16280.
Three outcomes were listed as pending while a primary had yet to load a deployed jar, and each then committed once. The model judged the rule too broad, and left it and its verdict as they are.
