# Deleted small rows stayed on a full disk

Status: fixed.

**Found by.** A model, reading the code. A unit test showed it.

**How it showed.** With less free space than four times a group's row log, which is up to 160 MiB, deleting small permanent records made that log longer and freed nothing. The manual gives deleting as a way to make room.

**Cause.** Cleaning asked for room by the log's whole length, though it copies only the live rows.

**Fix.** It asks for four times the live rows. Their share of the log is a first guess, so that a log which cannot be cleaned is seldom read.

**Test.** `HotRowsTest.deletionsShrinkTheLogOnAFullDiskIfTheRestHasRoomToBeCopied`.
