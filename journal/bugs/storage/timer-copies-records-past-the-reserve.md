# A timer's copies of records filled the disk

Status: fixed.

An outside check by a model found it. With 690 MiB free, one command kept 480 records of 1 MB and set a timer beyond their lifetime. The primary halted with `No space left on device`, and again at its next start.

**Cause.** `Pins.write` wrote every kept record again, and admission saw only the small decision.

**Fix.** `RecordCopies` counts those bytes first, and those of overdue records that a chain would keep. Beyond 1 MiB, the run needs four times as much room. Otherwise a command gets 429, and an outcome or a timer waits. Only the timer's copies have a test.

**Test.** `RecordCopiesTest`.
