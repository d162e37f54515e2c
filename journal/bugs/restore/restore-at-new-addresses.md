# Backups on machines with new addresses never served

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** Every group stayed without a majority, and `recover copies` exited with 0.

**Cause.** Nodes dialled only the map's addresses, and the map changes only through a group that serves.

**Fix.** A node that is not where the map has it goes by its cluster file. Any node follows a caller to the address in its file, until that
node has called from the map's. `recover copies` puts the addresses in the map, and fails unless every group serves.

**Cost.** A connection's first frame also carries the caller's address.

**Test.** `PeerNetworkTest.nodesThatHaveAllMovedFindEachOtherByTheClusterFile` and `aNodeThatStayedFollows…`;
`RestoreTest.aRestoreAtNewAddresses…`.
