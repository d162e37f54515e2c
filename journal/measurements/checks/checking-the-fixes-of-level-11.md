# Checking the fixes of level 11 from outside

Status: latest.

Models that had not written the code tested real processes. Three tested 79ad4966, two checked the manual, and seven tried to break the fixes and their mends.

| Tested | Finds | Of those, caused or worsened by a new fix |
|---|---|---|
| 79ad4966: the core; clients and connectors; operators' tools; the manual | 3; 7; 5; 1 | |
| Fixes to values, settings and presets | 5 | 4 |
| Fixes to chosen keys and repeats, and then their mends | 5, and 6 | 3, and 3 |
| Fixes to forks and restores, and then their mends | 6, and 2 | 3, and 2 |
| Fixes to clocks, readiness and messages, and one mend | 4 | 3 |

**What it taught.** Almost two thirds of the finds against fixes were those fixes' own doing, and three of them were wrongful charges. Six changes were undone. Fixes to values and settings failed for the fourth time. The last testers still found bugs, so there are more.

**What held.** Ten records of 79ad4966 broke no promise. They covered restores, quotas, TLS and tokens, regions, healing, jumping clocks, timers, messages, and the Java and TypeScript clients. Two more passed on 6aeebc5d, and three of the record checker on 45b37244: all faults, restores, and an upgrade from 79ad4966. They left out time limits, full disks, presets, OAuth and buckets. Rolling upgrades under load from e93facdb and 79ad4966 held, as did restores of archives from each build since e93facdb.

## Seeds

| Code | First seed | Seeds | Failed |
|---|---|---|---|
| 79ad4966 | 6000000 | 50,000 | 51 |
| 463b28ed | 7000000 | 8,000 | 0 |
| 6aeebc5d | 8000000 and 8100000 | 16,000 | 4 |
| 518ce20c | 9000000 | 8,000 | 3 |

By their messages, three of the last seven are [starved claims](../../bugs/effects/slow-commits-starve-chosen-keys.md) and [a gap during each trial](../../bugs/restore/drain-adds-a-gap-after-the-trial.md), which are open. The others are among the leads. Every fourth seed has restores. The first 51 showed ten bugs of the product, among them [a double action in a new cluster](../../bugs/effects/new-group-forgets-its-claims.md) and [a restore that joined two branches](../../bugs/restore/restore-joins-two-branches.md), and several wrong checks. Many were sorted only by their messages, or by passing after a fix. A model that had not changed the checks read each change, and narrowed two excuses.

On 6aeebc5d, all 149 older scripts of fixed bugs passed, and 111 of the 113 that began this search for bugs. One shows the open `key-chosen-before-an-upgrade-has-no-claim`. The other sends a command to a forked group, and passes without that step. Of 154 planted mistakes, 153 were caught within 1,500 seeds, and `24d` was not.

## Bugs whose pages claimed that no fix exists

| Page | A second model's verdict |
|---|---|
| `upgrade-keeps-a-purged-keys-refused-message` | Agreed, once answers and erasure requests have gone and there is no archive |
| `key-chosen-before-an-upgrade-has-no-claim` | No: a hold is left to try, except in clusters that are already past level 4. |
| `woken-machine-calls-before-it-hears` | Agreed for deadlines. For keys, a node could confirm its view after it has connected. |
| `young-history-counts-as-incomplete`, for a new primary's doubt | Agreed |

It also agreed that two statements of the guarantees hide no bug. A provider that pays before it looks a key up would break P3 anyway, so a preset's decline may be believed after a full restart. And a timer that waits behind an earlier one of its key is the price of their order. [The earlier verdicts](checking-the-fixes-of-level-10.md#bugs-whose-pages-claim-that-no-fix-exists) stand, except that both fixes which they named for values and settings were tried, and failed.

## Checks that are still weak

- `Releases` excuses every "restore again" after a fork. `RestoreNoticed` accepts a withdrawal of an unreserved action. `Disasters` plays no purge or clock shift.
- The record checker's E26 counts a call's own emission towards its key's age, and lets a different call hold a key for any time. Its rule on holders is off in runs with a restore.
- The record checker fails an upgrade from e93facdb, whose own primaries withdraw calls falsely.
- On a machine with a load of 200, two cases of `BenchTest` failed, and the restore from a bucket in `ChaosTest` did not close its effects within two minutes. All three passed at a load of 45. At a load of 100, `timesTheMessagesOfOrders` failed again: `MessageBench` subtracts the warm-up's round trips of all nodes from those of the nodes that it hears at the end, and probably missed one that led no group. That is not mended.

## Leads

The four seeds were traced later: [8011441](../../bugs/applications/list-names-an-op-that-expires-its-records.md), [9004489](../../bugs/restore/findings-join-two-branches.md), and [the other two](../../bugs/testing/checks-of-expiry-and-detachment.md).

- Seed 8011441 at 6aeebc5d: an operator's list of a key's records had two that expired in the very entry whose op it named. The list seems to be taken before that entry is sealed with its expiry. It is not settled whether the list or the check is wrong.
- Seed 9006422 at 518ce20c: the feed gave a record that the check's image did not have at that op. It may be the same expiry, and was not traced.
- Seed 9004489 at 518ce20c: "a restore lists a success once, and only if it acted" failed, after several restores and an operator's `repeat`. The action was listed under an ID that a later history gave to another. It was not traced further, so [the new listing of repeats](../../bugs/restore/findings-miss-a-repeat-under-the-same-id.md) may be its cause.
- Seed 8013000 at 6aeebc5d: a receiver was told of closed effects while the archive called itself incomplete. It may be a new primary's doubt, and was not traced.
- Three of six loads on clusters that were mixed with 79ad4966 had one double action each, after an operator's `repeat`. They fit that build's own bugs, or [one that is fixed](../../bugs/effects/restart-lets-equal-repeats-pass.md). None was traced.
- If a restore bridges a gap with a checkpoint of an abandoned log, it may skip the later entries, and not list their calls.
- A primary's bridging checkpoint could lie inside a damaged segment, so that the archive counts as complete for a moment.
- Marks beyond a gap, after an accepted fork, could pass for the proof of a loss.
- A forked group gives 200 at `/readyz`, and the status counts it as serving.
- Claims wait longer in a cluster with an archive. While other groups wait after a restart, they may then delay calls with generated keys.
- Under a restart's hold, a gateway's run of identical refusals may add no doubt.
- A `repeat` while its destination is undeclared claims a stand-in address.
- Erasure is due by each node's own clock. The feed's `expires` may be early after a long stop, with a bare majority and one slow clock.
- A drained node that cannot load its jars gives 200 at `/readyz`. With six groups down, an export may starve the sound ones.
- [The leads of level 10](checking-the-fixes-of-level-10.md#leads) on a refused take-over, shared views, a deleted segment's note, a refused `repeat` and a wiped member were real, and have pages. The unfired timer did not show in eight harsher runs: its script stops before a retry can be due.
