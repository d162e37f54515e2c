# Two old volumes defeated the restart wait

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** Commands were acknowledged by three of five nodes. After a power cut two of their volumes were put back, and the third booted 10 s
late. A read gave version 2 after 22, even with `restart-wait = "forever"`.

**Cause.** Restarted members waited for one more report only if there were exactly three. Four reports can hide two old disks.

**Fix.** If no member vouches, a new primary waits for every member that has not been replaced, for up to `restart-wait`.

**Cost.** After a power cut with one machine dead, groups are down for `restart-wait`, 60 s by default, where they were down for a second or two.

**Test.** `RestartWaitTest.fourRestartedReplicasWaitForTheFifthSinceTwoDisksMayBeOld`. Two tests that expected a group to serve after its fourth boot
now expect that after the last.
