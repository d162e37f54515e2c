# A returning primary reported a false lag of the archive

Status: fixed.

**Found by** a model, in the statuses of `real-peak`. The previous release had it too.

**How it showed.** For one sample at a time, nodes said that their archive was up to 2,496 s behind. That figure feeds an alert. All ten samples over 31 s came as the node took a group over, and each counted from within 5 s of a change of that group's primary, long before:

| Second | Node | Lag | Counts from | Group | It went to another node at | It came back at |
|---|---|---|---|---|---|---|
| 2,082 | 5 | 1,026 s | 1,056 | 43 | 1,055 | 2,082 |
| 2,357 | 6 | 648 s | 1,709 | 24 | 1,708 | 2,355 |
| 2,459 | 15 | 2,496 s | -37 | 8 | -37 | 2,458 |

So nothing had waited that long. The lags of up to 30 s, while the bucket was starved, grew from sample to sample and were real.

**Cause.** A replica notes an op and a time, and reports the time since then until the archive has that op. It kept both when it ceased to lead. A new primary's progress names no archived op until it has read the archive and compared it with its log, so for that while the old wait seemed to go on.

**Fix.** The lag goes by what the node knows of the archive, which it also hears as a backup. Calls still wait for the comparison.

The obvious fix, to start from zero in each view, hides a true lag whenever the view changes during an outage. A node that leads a group for the first time does start from zero.

**Tests.** `ArchiveUpkeepScriptsTest.aNodeThatLeadsAgainReportsNoLagForTheTimeInBetween` saw 58 s without the fix. `aNewViewHidesNoLagOfTheSamePrimary` fails with the obvious one.
