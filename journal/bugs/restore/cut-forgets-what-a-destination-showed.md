# A restore to an earlier time forgot what a destination had shown since

Status: fixed.

**Found by.** An outside check by a model, on real processes and with default settings.

**How it showed.** A fenced receiver was put back from a backup, and the cluster halted it. The operator then restored the cluster to the time of that backup. After the release no alarm stood. A courier whose reservation was lost was booked twice, and a booking that the receiver no longer had read as made. A pause from after the cut had ended too.

**Cause.** The new history took each destination's holds, and its record of the receiver, from the state at the cut. It also excused every sequence whose outcome came from the ledger, so no later report could miss one.

**Fix.** [A cut drops commands, and nothing that was learnt of a destination](../../decisions/restore/what-a-cut-keeps.md). Each number takes the last store, highest sequence, count of reservations, alarm and pause that any history logged. Only what the ledger excused is excused.

**Test.** `RestoredEvidenceTest`, from `aReservationThatWasLostAfterTheCutIsNotCalledAgain` to `aHistoryThatNeverRanDoesNotHideALaterPause`, and mistake 86i.
