# Clients moved to another cluster

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A node got a new address, and a node of another cluster later listened on the old one. The Java client moved wholly to that cluster: 19 of 20 commands that it confirmed were not in its own.

**Cause.** No request named the cluster that it was meant for, so a stranger ran it. To follow a restore, clients also took any map with another name, from any address that they had ever learnt.

**Fix.** Clients and forwarding nodes send `Semel-Cluster`, and a node of another cluster answers 421. A client follows another cluster only if most of its seeds give it, and most of the present cluster's nodes no longer give that.

**Cost.** One header, which takes a byte over HTTP/2, and one comparison for each request. The rule alone [kept some clients from a restored cluster](clients-do-not-follow-a-restore.md).

**Rejected.** Trusting any one seed. A seed's address can pass to a stranger like any other, and the client would move during a restart of its own cluster.

**Test.** `SemelClientTest.staysWithItsClusterWhenAStrangerGetsANodesAddressEvenIfThatIsItsOnlySeed` and `OtherClusterTest`.
