# A dead node that returned at a new address stayed dead

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** The map kept the old `http` address, and the node got no replica in 15 times `heal-after`.

**Cause.** A new address was taken only from a node that knew a group's primary. A dead node holds no replica, and gets none while the healer asks at the old address.

**Fix.** A node to which the map gives no replica need only have opened its data.

**Test.** `ClusterStatusTest.aNodeThatHoldsNoReplicaGetsItsNewAddressToo`.
