# Trying loans, lists and cold reads

Status: latest.

A model that did not write the code tried commit 3d1b8e45f on real processes, on a crowded machine. It found no loss, double action or wrong answer, and three faults in checks.

| Tried | Result |
|---|---|
| The rolling upgrade from b3d71c79, five nodes, 100 orders and 20 flows a second | It passes, and the audit of 18,667 orders is clean. The longest wait was 7.4 s. A second run, of 38da641ac, passes too, with 20,683 orders and a wait of 11 s. |
| A standby of three nodes takes over, and is kept `borrowing` by a file in the place of its next folder of parts. Its primary is killed under load, and then all nodes. | No group counts as attached, calls go on, and `backup status` exits with 3. |
| A second take-over from that cluster; then every borrowed file is damaged | It borrows too, and a drill is refused. Restarted and idle, it replaces its loans by itself. A third restore has all 643 keys, and no call acted twice. |
| A standby follows a cluster of b3d71c79 and takes over; then the old parts are damaged | The next restore has all 210 keys. |
| Lists and histories of 157 keys, with four orders of purging, two kills, a standby's take-over and a restore to an earlier time | At each of five readings, in pages of 7, every list is exact, and every history has its runs once and in order. |
| The longest state with the longest keys, in pages of one; lines that expire across a kill | The list is exact, and an entry outlasts its key's lines. |
| Two queries and two commands race for each of 900 keys, through four kills and restarts | No read is stale, and each command ran once. Only some 50 rows were seen to be cold, so `SlowDiskTest` now runs this race with held reads and changes of view. |

**A wrong guess.** A few commands with new idempotency keys got 410 `purged`, which looked like an answer to a command that never ran. Each try was then recorded. Such a command had waited 4 s for its key's sweep, the forwarding node had answered 503 `maybe`, and the client's repeat came after the next purge.

## Whether the new tests can fail

| Change taken back | Fails |
|---|---|
| Loans include unread parts | All three new cases of `FollowerTest` |
| A follower vouches without reading (88e) | Its case of decay |
| No checkpoint replaces one at the same op | `BorrowingTest` |
| Queries wait with commands | `SlowDiskTest`'s flood |
| A late read replaces a row (89b) | The flood, and the new race |
| A lane has no limit | `StoreReadersTest` |
| Headers are kept below level 12 | The new case of `AnswerHeadersTest` |

## Faults in checks

- `MoneyInExamplesTest` had lowered its floor from 15 calls to 12, since it could not see a workflow's. It also failed on the manual's join. It now counts libraries' calls, and has both floors. A refund without a handler fails it.
- The marketplace's operator was rightly made to settle 48 effects at once: the limit of 150 s had judged its own serial requests. But it had also got a fixed patience of 3 s, so it no longer gave up in the middle of a request. Its random patience is back.
- `--market` with the default faults could never heal. The fault `deploy` sent settings of an application that the jar lacks, and tried for ever. It now sends the marketplace's.

With both changes, two runs of seed 3 with lossy restores broke no rule, but were too thin for a verdict on crowded cores. One of 100 s on idle cores passed, with three nodes, three restores, 21 tries to deploy, and a drain of 28 s.

## Not tried

Loans in a bucket, or with `effects-wait = false`; a worker's lists; a flood of queries on a real, slow disk. By reading, a state's record that was written with a lifetime before it was listed keeps its entry once it has expired, until the next `~relist`.
