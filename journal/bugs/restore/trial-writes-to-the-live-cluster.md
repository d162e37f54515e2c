# A trial of a backup sent clients to the live cluster

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by.** A model, reading the code; shown by another, testing from outside.

**How it showed.** After `recover copies --without 5` on a trial, some commands of the trial's client ran in the live cluster. A later change of the trial's
map could replace the live map.

**Cause.** The restored map took new addresses only for nodes that ran, so it kept the live address of the node that was given up.

**Fix.** A node that is given up gets the cluster file's addresses. In a trial, the command also refuses while any node has no address but the map's,
whether or not it answers there now.

**Cost.** Nothing checks the addresses of a node that is given up. If every moved node's original is silent, a file that leaves a node out is still taken for a restore.

**Test.** `TrialTest.keepsNoLiveAddressOfANodeThatItGivesUp`.
