# A take-over that meets a hole names no time that works

Status: open.

**Found by** a model that tested from outside.

**How it showed.** A segment in the middle of a stream was damaged. A take-over with `--incomplete` was rightly refused, but named neither a time nor the object. A guessed `--at` worked.

**Cause.** The trial of a restore to the end fails in `HistoryReader.replay`. Only the builder knows the times round a gap.

**Fix.** Not yet made. The trial should read with `replayAvailable`, and build every group if one stops short, as it does for a lost message.

**Test.** `FolderRestoreTest.aTakeOverThatMeetsAHoleNamesATimeThatWorks` is expected to fail.
