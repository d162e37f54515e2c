# An open client kept the later map after a restore

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by.** A model, testing from outside.

**How it showed.** A third of its queries failed for good, while `status` exited with 0.

**Cause.** Clients take only higher versions of the map, and a restore brought back a lower one.

**Fix.** `recover copies` commits the restored map again, with a version made from the restore's time, as soon as the map's group serves. A
second run does that if the first did not get so far.

**Cost.** Versions are no longer small numbers after a restore.

**Test.** `MapChangesTest.eachRestoreRaisesTheVersionOnce…`; `RestoreTest.aRestoreAtNewAddresses…`.
