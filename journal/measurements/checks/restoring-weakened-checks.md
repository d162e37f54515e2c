# Restoring weakened checks, and following old leads

Status: latest.

A model went through checks that had been eased, and planted a mistake for some.

| Check | Change | Result |
|---|---|---|
| `RestartHolds` | Only a release or repeat since the restart excuses a call, and not if it is refused. | Seed 9 catches a hold that is skipped. The old check was not run against it. |
| `TimersFire` | A timer overtakes only those whose command threw or was left behind. | Seed 3 catches due times that are rounded up to a second. |
| The restored cluster's users | They no longer send retries first. | All four seeds of `RetriesTest` fail with the old queue. |
| The rolling upgrade | It starts from level 7 or the level before this one. It had gone from this level to one that brings nothing. | 4 of 100 seeds failed at first, with a cancelled call whose chosen key waits for the upgrade. In the one traced, no fault ever began the upgrade. Now it always begins, and 100 seeds pass. |
| `RepeatedRestoreSeedsTest` | None | Its four seeds stay clean if the ledger omits later histories, so they seem no longer to play their bug. `RepeatedRestoresTest` scripts it. |
| `FailingBacklogTest` | Its effects fitted the budget that bounds them. A second case has three times that. | Passes |
| `SlowDiskTest` | A second case has a receiver that takes 4 s. | Passes |
| `ExpiryOrderTest`, `RehearsalTest`, `LoadScriptsTest` | None. The first exempts only records that a chain keeps, the second counts its orders exactly, and the third has its old workload again. | Only read |
| `DrainingTest` | Four quotas are each overrun by five kinds of work. | All 20 drain. Cancellations ended too fast to fill their table. |
| `ErasureTest` | It has messages, refusals, an unknown call, steady calls and a killed backup, and unpacks two layers. | A call whose stub answered 422 seemed to leak. The answer was a JSON string, which is no refusal, so the call was unknown and still open. Its bytes go once it is resolved. |

| Lead | Result |
|---|---|
| `Sandbox` orders timers by UTF-16 | [A bug](../../bugs/applications/sandbox-orders-timers-by-utf-16.md) |
| `Sandbox` repeats an event's old reply after a purge | True, by reading. As on a node, the event does not run again. |
| Status counts few messages just after a fail-over | True, by reading: the count rises while the new primary reads its table. Settlement and reminders were not examined. |
| A deployment of the same jar, a folder with no stamp, a sweep that skips pages, a hugely negative delay | Each has a page or a test by now, and was not run again |
| A block file deleted under a node, a row log on a full disk, healing with mixed regions | Not tried |
