# A checkpoint that no restore needed stopped a standby after the seal

Status: fixed.

**Found by.** A model that did not write the code, by reading and then on real processes. No release had it.

**How it showed.** A group's oldest checkpoint was damaged. A restore into an empty folder worked. A take-over from the standby passed its trial, shut the old cluster out, and then failed. A follower that restarted could not go on either.

**Cause.** Both read the oldest checkpoint, only to learn whether the entries after the standby's had expired. The trial did not read it.

**Fix.** If it cannot be read, that group is built from the latest checkpoint.

**Test.** `FollowerTest.aDamagedCheckpointThatNoRestoreNeedsStopsNeitherAFollowerNorItsTakeOver`.
