# `recover copies` on a trial of a backup rewrote the live cluster's map

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by.** A model, testing from outside.

**How it showed.** The trial's cluster file left a node out. The live cluster committed the trial's addresses, and a third of its reads failed.

**Cause.** The command reached the missing node at the map's address, which is the live one, and used it as the map's authority. A file that
lists a node at its live address did the same, with or without `--without`.

**Fix.** `recover copies` and `recover keep` ask the map's address of each node that has moved. If another process answers for it there, they
refuse to go on while any node that they reach listens at the map's address.

**Cost.** Up to 3 s more when old addresses are silent. If every moved node's original is down, a trial cannot be told from a restore.

**Test.** `TrialTest.isRefusedIfItReachesALiveNode`.
