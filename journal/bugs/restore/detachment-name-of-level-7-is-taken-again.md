# A detachment's name that was spent at level 7 is taken again

Status: fixed.

**Found by.** A model, reading the fix of [a reused name](reused-detachment-name-passes-for-complete.md). It has been shown in a test, and not on real processes.

**How it showed.** A detachment ended at feature level 7. In a later outage a plain `semel backup detach` fails, and the operator gives `--noted` the old name in place of the printed one. The group takes it. The archive has that name as ended, so a restore with no other witness would count it as complete, and a retry could act again.

**Cause.** Level 7 logged no names. The group refuses all names until a plain detach has been tried, and then guesses that it is given the new one.

**Fix.** New names end in `n`, which no earlier build printed. A group that may have unlogged names takes no other. `semel backup attach` ends such a name in the archive only if no node of level 7 runs, so none is spent unlogged. The guess from the group's mode is gone.

Printing the old form beside nodes of level 7 was rejected: groups raise their levels one by one, so some would refuse it during an upgrade.

**Tests.** `DetachmentNamesTest`.
