# A format hid a changed number

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** A record whose constructor multiplies an amount was confirmed, and read back 100 times as large, if the field had `@JsonFormat(shape = STRING)`.

**Cause.** The read-back allowed any change under a format, although only times are rounded.

**Fix.** It allows that only for times.

**Cost.** None.

**Test.** `HarmlessChangesTest.butAFormatExcusesNoChangeOfAnotherValue`.
