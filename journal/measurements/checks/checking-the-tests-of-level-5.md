# Checking the tests that level 5 changed

Status: latest.

A fault test that fails may be replaced only by one as strict. So a model that wrote none of the changes compared the tests, checkers, faults and
planted mistakes with those of `2521bc68`. It read the changed fault tests line by line. Of deleted files and of the binding tests it compared only the cases' names.

## Too loose, and tightened

| Check | What it had come to excuse | Now |
|---|---|---|
| `TrueOutcomes` | Any key could serve a second action at another address | Only a chosen key can, since its claim is for one host |
| `FakeOperator`, under permanent faults | Any effect could stay open if its detail blamed a silent node | It must also be a third party's, and may have acted |
| `AcrossHistories` | Any archive could be incomplete if a later history was read | One of the group's histories must have made no call |
| `under_load.py` | An open effect could have any key, if it was always the same | The key must also begin with the ID, as the earlier releases drew it. The script was not run again. |

## Two seeds, traced

**Seed 2841 at `42f217ea` charged twice.** The first guess was that a checker had been loosened to hide it. That was wrong: the rule against a second action never changed.
Effects did not wait for the archive, and the cluster went back twice to the same open order. In the first restored history its SMS ended as refused, with no record at the service, and the order went on
to a payment. In the second, the operator found no SMS and repeated it, which ended the chain's doubt, so the payment went again under a new ID.
[`--and-follow-ons`](../../decisions/restore/restoring-into-a-new-history.md#where-doubt-ends) fixed that. With only `9a2c1404` applied to `42f217ea`, the seed is clean.

**An archive that effects wait for can be incomplete.** `AcrossHistories` excuses that for a group that has made no call, on a guess that nobody had traced. Without the excuse, one of 400 restore runs failed.
Its group had logged the archive's identity at op 160, and the archive ended at op 159 when the next restore came, 4 s after the last. The gate had been shut throughout, so the guess was right.
The restore then holds effects that it could have sent, which costs an operator's time and no safety.

## Changed, and as strict

| Test | Change | Why it stands |
|---|---|---|
| `copiesThatLackACommitWait…` | 62 s became 90 s | That time is in the set-up, which used to fail before the fault. It now asserts the commit too. The 30 s that it judges are the same. |
| `AnsweredOnce`, `FakeClient` | A handler may fail, and is retried | Only on a key on which the simulator made it stick. A bar that never ends still fails the run, since every key must serve after healing. |
| `AnswerMemoryTest`, growing answers | It bounds the answers in memory, not the calls | The bound is the same, and so is the check that no call repeats. Three cases replace one. |
| `ArchivedFirst` | A detachment counts even if one entry also undid it | Only in a group whose operator asked for one |
| `BucketTest`'s race | 50 names with three writers each, who retry | Each writer's verdict is compared with what is stored, so a store that overwrites fails |
| `RestoreNoticed`, `OldViewsRejected`, `CommittedLogs`, `CopiedFolders` | Lost excuses, or gained rules | Stricter |
| `AmbiguousServiceTest`, `LostHistoryTest`, `OldDiskScriptsTest` | Cases that were expected to fail now pass | Their assertions are the same. Two moved to `LeaseTest` and `RestoredReceiverTest`. |
| `ApplierTest` | Orders have UUIDs | It tests compression, and dictionaries no longer hold text |
| `RestartedRunsTest`'s interrupted read | Became `FileDiskTest` | An interrupt no longer closes a file |
| `QuarantineTest`, `BarsTest`, parts of `ApplicationsTest` | Became the engine's `BarsTest`, `StuckRunsTest` and `NodeJarsTest` | Only the cases about gossip and the file are gone |
| The engine's `RestoreTest`, `UncertainEffectsTest`, `LostHistoryTest` | Cases moved to `NewHistoryTest` | The rest were about jumps of sequences and older levels |
| The lab's audit | A restore may lose commands | Only in the new scenario, and only those that caused no call. No old scenario's limit changed. |
| `e92b62ad.zip` | Lost its three `ballast` files | Every other entry has the same CRC |

## Gone with their mechanisms

| Mechanism | Tests | In their place |
|---|---|---|
| `semel recover` | `RestoreTest` in `vsr` and `cli`, `CommonEntryTest`, `TrialTest`, `GroupRecoveryTest`, `RestoreClockTest`, the simulator's restore phase and scripts, mistakes 12d, 12e, 26d and 26e | `LogChoiceTest`, `ImportAndRestoreTest`, `RestoreCommandTest`, `ImportedLogs`, `RestoreRun` |
| Carrying unknown fields, and reading beans back | `HeldReadsTest`, `SeveralReadsTest`, `UnknownFieldsTest` and six in `json` | `UndeclaredFieldsTest`, `StoredJsonTest`, `CodecFuzzTest` |
| Running beside older builds | `FlushRecordTest`, cases for levels 1 to 4, mistakes 27c to 27e | `FrozenDataTest`, `FrozenGroupsTest`, `RecoveredDataTest` |

## Weaker than before

- The simulator used to restore copied folders while groups moved, and follow their effects. It now checks only which log an import chooses. Scripts alone test an imported tail's effects.
- Some tests that were expected to fail became statements of limits, and the losses remain. `AssumptionsTest` shows a commit being lost to three faults, and `DeadlineTest` a late call. The second case of
  `AssumptionsTest` runs only its two-fault half to the end.
- A lost command's retry, a dropped refusal in an imported tail and two separate archives are [limits of an incomplete archive](../../../docs/restore.md#incomplete-archives). Their failing tests were deleted.

## Planted mistakes

All 88 applied, but 01 and 25b no longer compiled, which `git apply --check` cannot show. Both are ported, and seed 2 catches each.
With 25 s on one busy core for each, and 70 s more for most of those that were missed, 54 were caught. That is only some dozens of seeds: on four cores, seed 29 then caught 18b, and seed 66 caught 25d. So these are neither shown caught nor shown missed:

03, 05, 06, 08b, 09, 11, 12, 12c, 15, 17, 17b, 22, 24, 24b, 24c, 24d, 25, 25e, 26, 26b, 26f, 27a, 27b, 30b, 31b, 32a, 32b, 50d, 60d, 62a, 62b and 85f.
