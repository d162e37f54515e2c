# Old copies go on by themselves beside a member that saw them stop

Open.

**Found by.** A model, reasoning about the design.

**How it showed.** In a script, three nodes are stopped and copied. They run again where the other two do not hear them, acknowledge a command, and
return on the copies. The group goes on without the command, and marks no restore.

**Why no fix is possible.** In a second run the three are stopped, copied, and started on the copies, with nothing in between. That is a plain move.
Every disk and every message that any node has afterwards is equal in both runs. The command itself is on no disk, so no rule could keep it. A rule
could only ask for an operator in both runs, and a connected majority with all its data would then not go on.

**Tried and failed.** A member that is [cut off while the others run](bug-cut-off-member-vouches.md) no longer vouches, which leaves only this order
of events.

**Test.** `RestartWaitTest.copiesThatLackACommitWaitThoughTheRunningMembersSawThemStop`, expected to fail.
