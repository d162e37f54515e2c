# A restore knew an alarm by its words

Status: fixed.

**Found by.** An outside check by a model, by reading.

**How it showed.** A restore looked for `--incomplete` in an alarm's stored sentence to learn that the log had gone back. Two of the four such sentences of c083cef6f lack it. An incomplete restore then kept the alarm, and did not doubt the open effects' IDs.

**Cause.** The alarm's cause was stored only as a sentence.

**Fix.** From feature level 13 an `AlarmCause` is stored beside it. An alarm without one is known by the fixed beginnings of all four sentences.

**Test.** `RestoredEvidenceTest.anIncompleteRestoreEndsEveryAlarmOfALogThatWentBack` and `anAlarmIsKnownByItsCodeOrElseByTheWordsThatLevel12Stored`.
