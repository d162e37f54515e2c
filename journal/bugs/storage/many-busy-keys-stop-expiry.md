# Twenty thousand busy keys stopped their group's expiry

Status: obsolete since [Keeping only what a chain has used](../../decisions/storage/kept-records.md).

**Found by** a model, reading the code.

**How it showed.** In a test, 20,000 keys of one group each had overlapping effects. Another key's record of 1 s was still there after 20 s. It was not shown on real processes.

**Cause.** A round of expiry notes the keys that stay busy, and searches them after the next checkpoint. It gave up beyond 16,384 of them, and so did every round after it.

**Fix.** Those keys count towards the node's budget of memory, and a round gives up only if that is tight as well. One read searches 1,024 keys, where it searched 128.

**Cost.** About 250 bytes of the budget for each such key, until it is searched. On a node whose budget stays tight, such a group's expiry still waits. No record goes early.

**Test.** `BusyKeyExpiryTest.norDoTwentyThousandKeysThatAreNeverIdle`.
