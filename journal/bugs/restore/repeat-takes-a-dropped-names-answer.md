# A repeat takes the answer of a dropped call with its `once` name

Status: fixed.

**Found by** a model that tested real processes from outside, before any release had `once`.

**How it showed.** A restore with `--at` dropped a charge of 450 cents. The order was placed anew for 9,000 under the same name, and its call rightly became unknown. The provider had no such charge, so the operator repeated it, as `semel effects show` advised. The provider replayed its first answer, and the 9,000 read as paid. An equal call fares the same once the operator has undone the dropped one.

A second form needs no new command. The restore returns to a call that was open, after the dropped history had withdrawn it and sent another under its name.

**Cause.** A name's provider key is the same in every history, and a repeat keeps its key. Fenced and at-most-once calls have no such key, and their repeats were right.

| Option | Result |
|---|---|
| Give the held call a key of its own, as a call whose generated key is taken gets | Rejected on paper. The operator looks the new key up, finds nothing, and repeats what the dropped call has done. |
| Show the name's key, and repeat under a new one | Rejected on paper. After a second restore the name's key no longer finds that repeat, which is then made twice. |
| **Refuse the repeat** | Chosen. The key that is shown finds whatever any history did. |

**Fix.** A keyed call that is unknown as `name-dropped` cannot be repeated. A restore gives that code to every unknown keyed call whose name it has seen again after the restored time, and no later restore replaces it with another reason. Reports say `repeatable`, so `semel effects show` offers no repeat that would be refused.

**Cost.** If the dropped call never left, the operator must make the new one by hand, or give it up so that the application tries under a new name.

**Tests.** `OnceRestoreTest`: `itIsRepeatedOnlyWhereItCannotGetTheDroppedCallsAnswer`, `aSecondRestoreDoesNotMakeItRepeatable` and `norIsACallRepeatedWhoseNameALaterCallTookAfterItsDroppedWithdrawal`. The simulator's `OnceRun` has no operator, which is why it missed this.
