# Trying joins, slots with terms and workflows

Status: latest.

A model that had not written them read the code at `c2d77e0ce`, and ran three light nodes against mocks on loopback, on a very busy machine.

## What broke

[A broken join could undo a success twice after a history was lost](../../bugs/restore/a-broken-join-undoes-twice.md), in two ways. Both were reproduced in the engine's tests, and are fixed.

## What held

| Trial | Result |
|---|---|
| 6,229 joins of 1 to 5 keyed calls, at-most-once calls and messages, with refusals, deadlines, cancellations and 277 purges. Two kills, two pauses, a clean stop and a restart of every node. An operator resolved 51 calls. | Each of 15,710 outcomes reached the right handler once, with its context. A provider's answer had its own body and kept header. No withdrawn call had acted, no call acted twice, and no join left a record. The lists agreed with every key. |
| Joins of 32 binary answers of 64 KiB, of which 31 waited in records | Both forms ran once, with every byte. |
| A cancellation, a purge and two orders of deadlines, while slots waited for a connection | None of those calls arrived, and the calls beside them arrived once. The purge left its notes. |
| A rolling upgrade from `b3d71c79`, with the fix, while a TypeScript worker joined calls in commands and in outcome handlers | An old primary failed the command with 500, and a new one refused it with 429 until level 12. Outcomes waited. All 539 keys ended rightly, and each of 2,632 calls had its own key. |
| The tutorial from the archive, with a declined card, a refused void, a sold-out item, an overlong key and bad baskets | Each ended in the right state, with the right stock. |

## Small faults, left open

- At a load average of over 100, the nodes found the tutorial's stand-in unreachable for its first 55 s, so the tutorial's reads came too early. The cause was not looked for.
- By reading: one run of a broken join calls the second handler up to 32 times, within one run's limits of 64 effects and 1 MiB. A handler that emits three effects for each success can thus fail by timing alone, and its outcome stays pending. The same holds for the undos that a saga's join stores.
- The marketplace takes a negative price.

## The changed tests

None had lost strictness without its mechanism. `StoredEffectsTest`'s case of disks that are put back now counts keys too, since the engine tests' provider also drops a repeated sequence.

## Not tried

Restores and deployments on real nodes, fenced calls in joins under faults, clocks that disagree, little memory, and workers under kills.
