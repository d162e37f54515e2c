# Checking the fixes of level 8 from outside

Status: superseded by [the check of level 9](checking-the-fixes-of-level-9.md).

Models that had not written the code tested real processes. Three tested e93facdb, and eight then tried to break the fixes.

| Tested | Finds | Of those, caused by a fix |
|---|---|---|
| e93facdb: the core; clients and connectors; operators' tools | 4; 12; 12 | |
| Fixes to values, and then the mends of those | 16, and 10 | 15, and 5 |
| Fixes to calls | 6 | 3 |
| Fixes to nodes, clients and the archive's upkeep | 5 | 3 |
| Fixes to timers, messages and purges | 4 | 3 |
| Fixes to a restore's effects; to the archive's gate and the take-over | 6; 5 | 2; 4 |
| The mends of calls, timers and restores | 3 | 1 |

**What it taught.** Every area's fixes passed their own scripts and still broke something. Rules for values were the worst: a rule that suits what Semel wrote was applied to what providers send, twice. Chosen keys gave a new path to the same wrong answer after each of two fixes.

**What held.** Ten records of e93facdb under 628 faults and changes, four of the fixed code, and one of a rolling upgrade with TLS and the archive showed nothing lost, doubled or stale. The first ten covered about half of the promises: not full disks, security, presets, real receivers, client libraries, workers or the erasure of bytes.

**A false alarm.** Random flows on one node left some outcomes unrun. Each kill there is a restart of every member, and the calls were cancelled ones under that hold. With a release at the end, two runs passed.

## Not checked by anyone else

- The last mends of values, among them the probe of a silent worker and `ForeignInput`, and the last mends of chosen keys.
- A routing's ancestors, a bucket's name in its origin, the audit of a checkpoint's own object, pruning's fillers, listings' turns, and which nodes a take-over asks and shuts out.
- Only read: erasure of bytes, dead nodes, jars on full disks, the history of tokens, and the HTTP limits. Forks were not tried.

## Checks that are still weak

- `AcrossHistories` excuses an action by the product's own findings, now of two more kinds. With `effects-wait = false` it excuses every call.
- The simulator's operator never detaches, copies, forks or prunes the archive, asks no survivor, and skips the take-over's trial. Its rolling upgrade starts at the highest level, so it never plays level 7.
- No simulated calls share a chosen key, and `TimersFire` does not check a key's order.
- `ChosenKeyTest` no longer covers a `duplicate` after a restore. `WorkerClientTest.quickRunsAreAnsweredBesideSlowOnes` gained a pause.
- With about three runnable threads for each core, `EffectsTest`, `WebhooksTest`, `MonitorTest` and `TimersCommandTest` each met a node that did not answer, and `BackupTest` a change of primary.

## Leads

- On disks of two moments that e93facdb wrote, a message ran twice with no warning. It was seen once.
- A call was twice seen withdrawn though an equal one with its key had acted, once 39 ms before. Findings can still list copied answers of chosen keys.
- A fenced call that is withdrawn inside a gap is in no finding. A repeated call that is cancelled while unsent still acts.
- After a restart of every member, a keyed call's refusal is believed. With a bare majority, that restart's end is dated by the slowest clock.
- At-most-once calls go on with a refused OAuth token: 14 became unknown, against 10 under e93facdb.
- A message that lacks a field of its target's bean runs with null.
- A client that starts while one seed belongs to another cluster follows whichever answers first.
- Set-aside files may keep purged values on a node with no replicas.
- An interrupted rollback of a deployment that is run again may return to the bad jar.
