# A restore that reused a given-up node's address stopped halfway

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by.** A model, reading the code.

**How it showed.** Node 2 was restored at node 3's address, and node 3 was given up and left out of the cluster file. `recover copies` let the groups go on,
and then failed with "node 3 uses ..., which node 2 uses already". The map kept its old version and addresses, on every later run too.

**Cause.** A given-up node stays in the map, at the map's address unless the cluster file lists another. Only the last step checked that addresses are distinct.

**Fix.** The command checks that before it changes anything, and asks for an unused address for the given-up node.

**Cost.** None.

**Test.** `RestoreTest.aRestoreThatReusesTheAddressOfAGivenUpNode…` in `cli`.
