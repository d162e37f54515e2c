# Backups that were started elsewhere disrupted the live cluster

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** Hundreds of view changes in ten seconds. A moved node's old machine did the same.

**Cause.** The copies dialled the map's addresses, and each of their connections displaced the live node's.

**Fix.** A node that is not where the map has it dials, forwards and polls by its own cluster file. A caller says where it listens, and is
refused if that is not where the callee knows that node to be.

**Cost.** A node whose own file spells its address otherwise than both the map and its peers' files is refused until `nodes add`.
[Two processes that claim one address](../cluster/two-processes-claim-one-address.md) needed a fix of their own.

**Test.** `PeerNetworkTest.aCopyOfANodeAtAnotherAddressIsRefused` and `nodesThatHaveAllMovedFindEachOtherByTheClusterFile`.
