# A member that was cut off from its primary alone vouched for that primary's old volume

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** Two backups stopped hearing the primary, which committed 20 commands with the other two. Those three were killed, and the primary
came back on a snapshot. A read gave version 1 where 21 had been acknowledged.

**Cause.** A member stopped vouching only when [a majority fell silent](cut-off-member-vouches.md). But it can expose only the disks that it
hears, and one unheard holder is enough.

**Fix.** A member also stops vouching while any member is silent, it is missing entries, and a majority of the others may be running. It is missing
entries if its primary is silent, or if it knows of commits that it lacks. It vouches again once it sees a commit.

**Cost.** If a primary loses power, and so many others restart before the next view commits that most reports are of restarted members, the group
waits for `restart-wait`.

**Tried and failed.** On paper, counting every silent member. With one machine down for good, any two restarts would then stop the group for a minute.

**Test.** `RestartWaitTest.norDoMembersThatWereCutOffFromThePrimaryAlone` and the two after it.
