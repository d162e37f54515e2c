# An alarm outlasted the restore that it asked for

Status: fixed.

**Found by** `Disasters`, once it put disks back while the streams were stalled. It has not been shown on real processes.

**How it showed.** The disks lost views that a receiver had seen, but no archived entry. The group halted that destination, with the advice to restore with `--incomplete`, and archived that alarm. After the restore the alarm still stood, and held every call to that name.

**Cause.** A restore cleared only an alarm that an earlier restore's first fence had raised.

**Fix.** An incomplete restore also clears an alarm that asks for one. The new history's fence raises it again if it holds. An alarm has no stored code, so it is known by that option in its text, as the release knows it.

**Test.** `RepeatedRestoresTest.theRestoreThatAnAlarmAsksForEndsThatAlarm`.
