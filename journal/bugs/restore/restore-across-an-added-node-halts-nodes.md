# A restore across a change of members halted nodes, some at every start

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** Nodes halted with "an epoch is entered only once its reconfiguration is known to have committed".

**Cause.** A restored replica took a snapshot by its op alone, from a longer log of the history that had been given up. Its view was then in
a later epoch than its log, and its answers gave that view to every peer that booted.

**Fix.** A snapshot must not lower the view or the epoch, and the replica takes no message while one is installed. A boot ignores a view
outside its epoch. A replica that is already in that state boots as a copy. A jump now proves a lost commit even before its epoch has an
entry, which a cluster that the old build had left stuck turned out to need. Its groups that hold two histories stop, and `recover keep`
ends that.

**Cost.** A lagging replica is deaf for as long as the store takes to switch to a snapshot.

**Test.** `RestoreTest`: `aRestoredReplicaTakesNoSnapshot…`, `aReplicaWhoseViewIsAhead…`, `aBootIgnoresAnAnswer…` and `aJumpAloneProves…`.
