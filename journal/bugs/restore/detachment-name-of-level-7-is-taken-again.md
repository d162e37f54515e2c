# A detachment's name that was spent at level 7 is taken again

Status: open.

**Found by.** A model, reading the fix of [a reused name](reused-detachment-name-passes-for-complete.md). It has been shown in a test, and not on real processes.

**How it showed.** A detachment ended at feature level 7. In a later outage a plain `semel backup detach` fails, and the operator gives `--noted` the old name in place of the printed one. The group takes it. The archive has that name as ended, so a restore with no other witness would count it as complete, and a retry could act again.

**Cause.** Level 7 logged no names. The group refuses all names until a plain detach has been tried, and then guesses that it is given the new one.

**Why it is open.** Only the archive has the old names, and it is out of reach just then. New names could have a form that level 7 never printed, though a group of level 7 could still spend one during an upgrade. That has not been tried.

**Test.** `DetachmentNamesTest.theSpentNameIsRefusedAfterAPlainDetachHasFailed` is expected to fail. Without the plain detach, the name is refused.
