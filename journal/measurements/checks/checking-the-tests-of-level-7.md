# Checking the tests that level 7 changed

Status: latest.

The commits from `8ebad482` to `83d33b09` changed 93 existing files of tests and test tools, and deleted none. A model that wrote none of them
read each change that removed or altered a line, and asked whether the test would still fail where the old one did.

## Checks that were lost

| Test | What was lost | Now |
|---|---|---|
| `KeyMapTest` | Its rewrite dropped the case in which hashes collide, where a wrong map would hide a stored row. | The case is back, with the same four marks, 500 files and 2,000 keys. It passes. |
| `ApplierTest`, slow calls that share a body | It no longer demanded pages at once. A node of level 6 needs them, since it unpacks the whole row in one write. | Groups below level 7 [measure the row again](../speed/slow-calls-at-a-checkpoint.md), and the old assertions run at level 6. |
| `LoadScriptsTest`, two overloads | Their workload had been changed: handlers now take simulated time. Without that, both fail, because nothing is refused. | The old workload has a test of its own. See below. |

The old workload sends 12,000 commands to a loop on which reading a request takes time and running it takes none.

| Admission | Served | Refused | Longest wait |
|---|---|---|---|
| By counts, at `8ebad482` | 300 | 11,700 | 1,020 ms |
| By time | 12,000 | 0 | 1,388 ms |

A refusal costs as much as an answer there, so demanding refusals was wrong. The changed tests keep every assertion, on a heavier load. The new one
demands that the old load is served whole, once, and with no view change.

## Changes that are as strict

| Test | Change | Why it holds |
|---|---|---|
| `WindowTest` | New signatures. One test tells the window how many effects have failed. | The product tells it the same. No limit fell, and one rose from 0.85 to 0.9. |
| `AdmissionTest` | Its model of a loop follows the new turn. | Costs, seeds and limits are unchanged. |
| `BlockStoreTest` | A budget for the keys of 1,900 blocks, not 1,500 | A key takes fewer bytes, so it is 179,536 bytes where it was 180,006. |
| `Idempotency` | It skips the answers to webhooks' events. | Deliveries of one event may differ. `EventsTaken` checks those answers, and an event must still commit once. |
| `TimersFire` | No excuse for wrong clocks | It is stricter. |
| The lab's flows | The courier reports by webhook. | The audit is unchanged, and reports are still repeated after a restore. |

From 10,000 orders a second, a thread of the lab's load now sends every 1.5 ms and not every 0.5. Nodes then read fewer, larger writes, so a comparison
with `8ebad482` includes [that change](../../decisions/testing/cheaper-lab.md) as well as the product's.

## Planted mistakes

All 143 applied and compiled at `9bf46ad1`. Nine were run, among them all that had been ported.

| Mistake | 19 | 23 | 45d | 60b, a mark | 60b, a cut turn | 71b | 91e | 96c | 97b |
|---|---|---|---|---|---|---|---|---|---|
| Caught by seed | 3 | 292 | 2 | 3 | 10 | 8 | 9 | 10 | 1 |

## One run of everything

Two tests of `RestoreCommandTest` failed at `9bf46ad1`, on 16 cores with a load average of up to 70. In each, one group had no primary within reach
when an operator's command was sent. Such a command is sent only once, and it rightly named the group that had failed. The tests are unchanged.
One more run of the two passed, which points to starved nodes but does not prove it. The command [now asks again](restores-and-upgrades-under-load.md#the-release-that-failed).
