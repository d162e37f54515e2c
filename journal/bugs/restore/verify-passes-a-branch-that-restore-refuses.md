# A verification passed an archive that a restore refused

Status: fixed.

**Found by** a model that tested [a fix](restore-joins-two-branches.md) from outside.

After disks were put back, a group's latest checkpoint was [of an abandoned log](checkpoint-of-an-abandoned-log-bars-the-end.md). `semel backup verify` found no fault.

**Cause.** The restore had learnt to check that entries follow their checkpoint's hash, and the verification had not.

**Fix.** It passes the same hashes to the same reader.

**Test.** `ForkedArchiveTest.aVerificationFindsThatTheEndCannotBeReached`.
