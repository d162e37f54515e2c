# Killed nodes counted as a partition

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** Without transparent huge pages, two nodes of three were killed and one was started again. Reads got 503 for 60 s.

**Cause.** Linux frees a process's memory before it closes its sockets, which takes a second for 4 GB in small pages. The running member had by then
seen a majority fall silent, and no longer vouched.

**Fix.** A close that comes within 2 s of a silence takes that silence back. TCP delivers it behind every heartbeat that was sent, so none was missed.
The member does not vouch until the close has come.

**Cost.** A proxy that discards a node's heartbeats for under 2 s and then passes its close on would hide those 2 s. A process that takes over 2.3 s to
end, as a heap of 8 GB or more may in small pages, still costs the wait. A longer limit would also excuse connections that were given up in a partition.

**Test.** `OldDiskScriptsTest.norDoThoseThatSawTheConnectionsCloseASecondLate` and `aCloseAfterALongSilenceProvesNothing`.
