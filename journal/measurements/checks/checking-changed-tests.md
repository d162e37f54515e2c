# Checking the tests that changed after `cfa75d3`

Status: latest.

A model that had written none of the code read the changes to existing tests, checkers, scenarios, the load and the audit, up to `cba0fc05`.
It put five tests back to their old form and ran them. It ran no chaos scenario, and did not read the remade planted mistakes.

## Made stricter

| Test | What had been lost | Now |
|---|---|---|
| `ScriptedCluster` | Every script's block files shrank with its reserve, though only a new script asked for that | Only `BacklogScriptsTest` has small files |
| `HandOverScriptsTest`, the slow drain | Its 2 s began only once the map was accepted | They begin before the proposal |
| `OpenApiTest` | The outbox's paths were skipped | Each needs the route and the access of any application |
| `BalancerTest`, the cold node | Its old input was dropped. A node without the capacity for a group now gets none, by design. | That is asserted too |
| `rolling-restart` | Odd nodes were timed only to their own `/readyz`, so the last return had no limit to being whole | Every group must be whole 30 s after the last return. This was compiled, and not run. |

## Easier, and left so

- **The hot group's retained log.** The old test still fails: the group is handed over, its new primary has not kept the log, and the member
  that returns needs a snapshot. That costs time and no data. With its primary pinned the test promises less, and the product has not been fixed.
- **`in-doubt`** begins its hold again, up to five times in all, if the view changes. Its limits are the same, but such a view change is only marked.
- **The preload** repeats after a 429, any 5xx or no answer. It is not measured, but it no longer fails at the first error.
- **Shoppers run at a higher priority** under root. The workload is the same, but waits measured before and after that are not comparable.

## As strict as before

`starved-node`, `grow`, `overload`, `RestartTest`, `ApplierTest`, `RecordFileTest`, `DeadlineTest`, and the simulator's check of pages and its heartbeats.
`StoreFolderTest` had raced with the building of a filter, and its reader still sees a `get` throw. The audit has the same rules: a delay was
already 16 bits in the ledger, and a call that is never matched is reported at the end. The Zipf draw's shortcut accepts only what the full test would.

The simulator's `overload` fault keeps its burst, and now sometimes adds a slow node and more bursts, since the fixed seeds no longer reached a refusal for
want of time. That is only more load, with the same assertions. It draws more random numbers, so those seeds are other runs than before.

## Three changes to the product

The model found no wrong result in them.

- **Two CRCs as a fingerprint.** By the rank of their matrix, two bodies of one length never match if they differ only within 8 bytes, or within
  15 digits, or in two fields of 6 digits within 1 KiB. Beyond that, matching pairs exist, but about one in 2^64 is such a pair, as with the 8 bytes of
  SHA-256. Records of 1.0.0 and `8faf95b` hash the same bytes in the same way, and a repeat is compared with both forms.
- **Remembered absences.** One is stored in the turn that found it, after that run's writes, and every later write replaces its cell. Reading ahead changes nothing.
- **Shared HTTP/2 writes.** A deadline is asked about after the linger, and again if 2 ms have passed before the write. A late batch is dropped unflushed,
  by a reset, which leaves the connection's earlier calls in doubt.
