# An interrupted restore went on from an older copy

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by.** A model, testing from outside.

**How it showed.** The command broke off before it reached the newest copy. The group went on after `restart-wait`, and the second run
exited with 0.

**Cause.** A restored group waited only for members that were up, and only for a while. Nothing recorded what it waited for.

**Fix.** The decision names the last entry of the newest log. Each member stores that, and starts no view from an older log, across restarts
too. A run with `--without` names another. The command repeats its decision until every group serves, and fails otherwise.

**Cost.** A flag and two numbers in the log's record of trust, written only during a restore, and only once every node runs this release.

**Test.** `RestoreTest.anInterruptedRestoreWaitsForTheNewestCopyEvenAcrossAPowerCut` and `aSecondRunCanGiveUpTheNewestCopy`.
