# Old copies go on by themselves beside a member that saw them stop

Status: fixed.

Fixed: [a majority of copies now always waits](../../decisions/restore/deleting-recover.md).

**Found by.** A model, reasoning about the design.

**How it showed.** In a script, three nodes are stopped and copied. They run again where the other two do not hear them, acknowledge a command, and
return on the copies. The group goes on without the command, and marks no restore.

**Why no fix was thought possible.** In a second run the three are stopped, copied, and started on the copies, with nothing in between. That is a plain move.
Every disk and every message that any node has afterwards is equal in both runs. The command itself is on no disk, so no rule could keep it. A rule
could only ask for an operator in both runs, and a connected majority with all its data would then not go on.

**Tried and failed.** A member that is [cut off while the others run](cut-off-member-vouches.md) no longer vouches, which leaves only this order
of events.

**Test.** `RestartWaitTest.copiesThatLackACommitWaitThoughTheRunningMembersSawThemStop`. While it was marked as expected to fail, it failed in its
own set-up: it gave three restarted nodes 62 s to choose a primary, and they need longer while two peers look healthy and hear nothing. With 90 s it
fails on the old code at its last line, as it should, and passes on the new.
