# A key that was claimed in the old form acted twice

Status: fixed.

**Found by** the simulator's `SharedKeysRun`, in the first moments of new clusters. An equal call acted again after the key had expired or the account had changed, or was withdrawn though paid.

**Cause.** A group below level 8 claimed in the old form, which has no time and no account. Every new group is below it until its first heartbeats. The next effect then gave the row its own time.

**Fix.** The old form is used only beside a peer that is known to need it. The key's group dates such a claim itself, and a row with no time counts as expired for a newcomer.

**Test.** `SharedKeyAgeTest.itsAgeCountsFromAClaimOfTheOldFormToo`, and `SharedKeysRun`.
