# Checking the fixes of level 10 from outside

Status: superseded by [the check of level 11](checking-the-fixes-of-level-11.md).

Models that had not written the code tested real processes. Three tested 66d08ff9, and seven then tried to break the fixes.

| Tested | Finds | Of those, caused by a new fix |
|---|---|---|
| 66d08ff9: the core; clients and connectors; operators' tools | 8; 11; 5 | |
| Fixes to hand-overs, disks, messages and workers | 6 | 4 |
| Fixes to values, settings and tokens, and then what was left of them | 13, and 6 | 11, and 5 |
| Fixes to calls, and then the mends of those | 7, and 4 | 4, one of them a double charge, and 1 |
| Fixes to restores | 2 | 1 |
| Fixes to clocks, full disks and readiness | 5 | 2 |

**What it taught.** For the third time, fixes to values and settings broke more than they mended, and most were undone. Their open bugs need a stored fact, and no further guess will do. Of two fixes that spared an operator, one gave a false outcome and was narrowed, and one left a cluster blank and was undone. One limit had never worked, and ordinary use had come to depend on that.

**What held.** All 154 planted mistakes were caught at 89b1964e. About 4,600 seeds of [restores](sweeping-restores.md) repeated no action. Eleven records of 66d08ff9, with workers, zones, moves and upgrades, showed no loss or double action. They left out restores, quotas, security, regions and the client libraries, and their tester [eased rules](../../bugs/testing/checker-is-stricter-than-the-manual.md) that eight of them broke.

On 9776fe94 the record checker passed three runs: one of all faults, one of restores, and an upgrade from 66d08ff9. Of 753 new seeds, one [stalled](../../bugs/effects/slow-commits-starve-chosen-keys.md) and one [failed a check](../../bugs/testing/check-forbids-a-freed-key.md).

## Bugs whose pages claim that no fix exists

Models that had not written them judged these, by reading. All are still listed as open.

| Page | Verdict |
|---|---|
| `client-starts-with-a-stranger`, `older-target-loses-a-messages-run`, `stuck-runs-keep-their-threads` | Agreed [at level 9](checking-the-fixes-of-level-9.md) |
| `holders-that-stay-away` | Agreed only without an archive |
| `restart-takes-a-new-misspelt-setting` | Agreed for a name that no node has had |
| `rollback-after-an-upgrade-takes-a-default` | No: refusing both runs is safe. |
| `constructors-default-undoes-a-renamed-field` | Agreed for stored records. New writes could note their renames. |
| `sorted-carrier-undoes-an-older-jars-value` | No: the ambiguous `put` could be refused. |
| `deadline-waits-for-the-clocks`, `backups-clock-stops-keyed-retries` | One case each. For the others, a backup could relay an absent member's offset, and a mark could store the clocks' distance. |
| `bare-refusal-waits-for-a-release` | No: a destination could declare that it looks keys up first. |
| `drain-adds-a-gap-after-the-trial` | No: a removable marker could precede the seal. |

## Checks that are still weak

- The record checker's E26 trusts Semel's reason for a shared key that is taken. Its P10 has no upper bound for a worker's timer on a key with no later run, and TM11 skips those timers' order. Its rule on holders is off in runs with a restore.
- `Releases` excuses every "restore again" after a fork. `RestoreNoticed` accepts a withdrawal of an unreserved action. `Disasters` plays no purge or clock shift.
- Two cases of `MemberClocksTest` now let a clock jump before members leave, and not after. The old order looks like a shared standstill, so it is expected to fail. Two clocks that jump together lost their case.
- The record checker fails an upgrade from e93facdb, whose own primaries withdraw calls falsely.

## Leads

- An older script of random flows once ended with a timer that had not fired, on a machine with a load of 89. Its handlers throw at random, and it waits only 16 s, so a retry may have been due. The record was not kept. Four more runs that list the waiting timers passed.
- Since 7866df2e, 26 of 265 simulated runs make a message unknown, where 45 did. None runs a message twice.
- A take-over that is refused after its drain leaves the old cluster refusing commands for 30 s, and does not say so.
- A deleted segment's note stands only until the next op, so a lagging backup's checkpoint might clear it.
- After an archive has moved, two quick restores may choose the same view. A take-over through another `url` without `--moved` drains nothing, and an import shuts out no old node.
- A refused `repeat` can still claim its key. Equal calls take no turns below feature level 9.
- Verdicts on chosen keys are not reported while any node of level 7 is heard.
- The clocks' tolerances can hide a standstill of about 10 s, and so can a fast peer that is corrected during it.
- A wiped member that is to leave may report ready too early, if its group has no primary or a slow one.
- `semel status` never mentions a purged key's unheard charge.
- The leads of level 9 on stripped replay headers, aliases, gaps and hung buckets were real, and have pages.
