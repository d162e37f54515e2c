# A second reading of the last changes before 2.0.0

Status: latest.

A model that had written none of them read the changes after `c083cef6f`, tried to break the fixes, and ran the suite in parts on a crowded machine. Its own fixes have had no second reader.

## What it found

| Change | Tried by | Result |
|---|---|---|
| What follows a signal or a workflow is held after a restore | Engine tests of the other libraries | [A saga acted twice, and a schedule's calls took other times' keys](../../bugs/restore/workflow-captures-twice.md#a-saga-and-a-schedule-did-the-same). Fixed. |
| A waiting call's name covers its path | Two events that differ only in method | They shared a key. Fixed. |
| An address that closes is left | A server that sends GOAWAY with its settings | [It was never left](../../bugs/effects/address-that-closes-during-a-hold-is-kept.md#a-server-that-goes-away-at-once). Fixed. |
| A late node counts as full | The simulator, as below | No group went back and forth |
| A listed state has no lifetime | Reading only | Nothing. A note that an earlier build gave a lifetime keeps it until the note changes, but no release has lists. |
| No at-most-once call starts on the reserve | Reading only | A lone call without a key still can at a keyed destination, as [is known](../../bugs/effects/stalls-of-level-12.md) |
| No join's success is held in full memory | Reading only | Nothing |

The shortened pages on guarantees, the fenced protocol, restores and standbys had lost no promise. They and the changelog got back some steps and limits, such as what a standby's take-over loses.

`DevTest` is stricter than it was. The week's 1.8 million customers are a fifth of the real number, like its orders. `RepeatedRestoresTest` now expects an effect to wait for an operator, which follows from its fix. The record checker's new excuses in K11 and K15 apply only after a restore that drops commands, and each to one named case.

## Hand-overs from a late node

Five nodes led 20 groups, for two to four simulated minutes.

| Load | Hand-overs after the start |
|---|---|
| One key has more commands than a loop can run, on nodes with one loop | 3: the other groups left its node, and it stayed |
| The same, with three loops | 0 |
| One key's few commands are costly | 0 |
| One node is four times as slow | 1, and none back. [It went on refusing](../../decisions/cluster/full-by-lateness.md#what-is-left). |

A first attempt showed a hand-over every two seconds. The simulator's slow tasks use no CPU time, so each busy node took itself for starved. That older rule was switched off for the rows above. A slow service was not tried: by reading, only a wait for the loop counts as late.

## The suite

| Failure | Cause |
|---|---|
| `bin/lint`, and the check of the format | One badly formatted line each |
| `ArchitectureTest` | Two classes were named `Lateness` |
| `ErasureTest` | It looked like a timeout. [A killed writer's file had stayed in the archive](../../bugs/restore/purged-value-stays-in-an-unfinished-upload.md#it-could-outlast-its-history). |

Nothing else failed, and no test was loosened.
