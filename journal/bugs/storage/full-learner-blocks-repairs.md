# A learner with a full disk held up every other repair of its group

Status: fixed.

**Found by** a model, reading the code; and another, testing from outside.

**How it showed.** In the simulator, two members came back on empty disks, one of which had no room. The other was never taken on, and the group
stayed at three members.

**Cause.** A group has one learner at a time, and the primary always chose the same one, whether or not it could take a snapshot. A learner whose
release was too old blocked the rest in the same way.

**Fix.** Learners with room come first, and those whose release is too old are passed over. A repair that is under way goes on while its learner has
room.

**Cost.** A learner that runs short of room loses its copy so far, if another with room is waiting.

**Test.** `FullDiskScriptsTest.anEmptiedNodeWithNoRoomHoldsUpNoOtherRepair`.
