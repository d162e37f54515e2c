# A node with no replicas kept its old files for good

Status: fixed.

**Found by** a model, reading how purged bytes are erased.

**How it showed.** A node that the map gave no group set its damaged files aside, and never deleted them. They hold the values of any group that it once had, purged since or not.

**Cause.** The files went once the node's own groups were whole, since until then they may hold a commit's last copy. A node with no groups had nothing to judge by. A member likewise kept them for as long as any other member was down.

**Fix.** Such a node asks the others for their status, and deletes the files once every group serves without it. A member deletes them once it has its seats again. A majority has then served without those files, and only an absent member's own log could still show that a commit was lost.

**Rejected.** Deleting at once. The map takes a node's groups away before they have new members, and that is when they may need its files.

**Test.** `RestartTest.oldFilesGoFromAMemberAndFromANodeWithNoReplicasThoughAnotherMemberIsDown`.
