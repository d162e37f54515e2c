# A replacement with swapped nodes said that it was done

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** `semel nodes replace 4 3`, where node 4 was the new one, exited with 0 and moved nothing.

**Cause.** So that the command can be repeated, an old node that the map lacks was taken for one that an earlier run had removed.

**Fix.** It is refused if that node says that it is blank, or if the map has never changed. Any `semel nodes` command that changes nothing now says so.

**Test.** `NodesTest`.
