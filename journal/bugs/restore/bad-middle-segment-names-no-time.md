# A take-over that met a hole named no time that works

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** A segment in the middle of a stream was damaged. A take-over with `--incomplete` was rightly refused, but named no time. A guessed `--at` worked.

**Cause.** The trial of a restore to the end only read the entries. Only the builder knows the times round a gap.

**Fix.** If a group stops short, the trial builds every group, as it does for a lost message. Without `--incomplete`, the refusal names the object.

**Test.** `FolderRestoreTest.aTakeOverThatMeetsAHoleNamesATimeThatWorks`.
