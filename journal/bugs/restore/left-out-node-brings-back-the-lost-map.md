# A node that was left out of a restore brought back the lost map

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by.** A model, testing from outside.

**How it showed.** The restored nodes took its map, which had removed them. Starting the nodes of that map then served the history that had
been given up, with no report.

**Cause.** Nodes take any higher version of the map, and a restore did not raise the version.

**Fix.** [The version jumps](client-keeps-the-lost-map.md), so the returning node takes the restored map, and its commits are compared.

**Cost.** None.

**Test.** `MapChangesTest.eachRestoreRaisesTheVersionOnce…`; `RestoreTest.aRestoreAtNewAddresses…`.
