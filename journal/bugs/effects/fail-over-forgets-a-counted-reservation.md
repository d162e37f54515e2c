# A fail-over forgot a counted reservation, and a restored receiver acted twice

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** A service booked a courier and crashed. The primary changed, the service came back from a backup, and booked again with
no alarm.

**Cause.** What lease renewals showed was logged only after an `in-progress` answer.

**Fix.** Every count or highest sequence that the log does not imply yet is logged. Calls do not wait for that to commit.

**Cost.** Up to two small steps a second in the log for each busy destination. A count that had not committed when the primary died is still
lost.

**Test.** `RestoredReceiverTest.whatOnlyARenewalHasShownIsMissedInALaterViewToo`.
