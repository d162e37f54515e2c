# A schedule ran one wall time twice, or dropped times that it owed

Status: fixed.

**Found by** outside checks by models, on real nodes, in three ways:

- An update of the zones' rules moved a zone back by an hour, and "06:00 on the 1st" was billed at 05:00 and at 06:00.
- All clocks stepped back across a time that had run, and a `start` made it the next one again.
- A change from `RUN_ALL` to `RUN_ONCE`, while two times were overdue, got 200 and ran one.

**Cause.** A series stored only its next instant. It knew neither which wall time that stood for, nor what it had run. The guard in `start` asked only about the new mode.

**Fix.** A second record has the last and the next time, each with the offset that it was worked out with. A timer whose wall time the present rules put later waits for that, and `start` counts from the last time if that is later than now. A change is refused if either the old or the new series owes more than the time that is due.

| Option | Verdict |
|---|---|
| More fields in the series' record | No: in a rolling upgrade the previous release could not replace it |
| Run at the old instant, and skip the same wall time afterwards | No: it runs an hour early, and `start` needs a second rule |
| **A record of its own, and the timer waits** | Chosen. It counts only while it names the series' next time, so the previous release may move the series on. |

**What remains.** A series of the previous release takes its offset from the rules at its first firing or `start`, so update the zones' rules after that. Rules that move a zone forward make one run late by that much. `stop` forgets the last time. A firing writes one more record of about 130 bytes.

**Tests.** `ScheduleTest`'s `aWallTimeRunsOnceWhenItsZonesRulesChange`, `aTimeThatHasRunIsNotNextAgainAfterClocksGoBack` and `norDoesOneThatWouldRunOnlyTheFirstOfThem`, and their twins in `flows.test.ts`. Each failed without the fix.
