# A node that was taken back to e92b62ad set its intact disk aside

Status: fixed.

**Found by** a model, testing from outside. It came with the checked offsets.

**How it showed.** After a complete upgrade, every node was started on e92b62ad again. Each logged "unknown log record 8", and ran on an empty disk.

**Cause.** The log had a new kind of record and its old version, and the earlier release takes an unknown record for damage.

**Fix.** A node raises `log.index` to version 3 once it may no longer go back, and writes checked offsets only when that is durable. A restore, whose
records are new too, also raises it. The store's list of checkpoints, which is read before the log, has version 2 once it names a restore. The earlier release then exits and leaves the files alone.

**Cost.** One more write of the index.

**Test.** `UpgradeScriptsTest.theLogsVersionRisesWithTheLastUpgradeAndBeforeAnyNewKindOfRecord`, and `FlushRecordTest`.
