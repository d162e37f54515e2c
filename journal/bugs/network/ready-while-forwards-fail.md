# Between a move and its `nodes add`, nodes answer 503 while every check passes

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** Nodes restarted at new addresses, as the manual said, and took groups. Until `semel nodes add` had named each, the others answered 503 for those groups. `semel status`, `/readyz` and `/healthz` all passed meanwhile. Nothing was lost.

**Cause.** Replication accepts a peer at the address in the cluster file, but requests are forwarded to the map's.

**Fix.** A node whose `http` address is not the map's tells the members of the map's group. Their primary changes the map if replication would accept that peer address, the node serves at the new `http` address,
and it does not answer at the old one. So a typing mistake, another spelling and a stray copy change nothing. `semel status` exits with 3 while any difference remains.

| Not chosen | Why |
|---|---|
| Forward by the cluster file | A node with a stale file would forward to the wrong place for good. |
| Put the `http` address in the peers' handshake | Clients, and nodes that share no group with it, would not learn it. It also changes what is sent. |
| Let the node propose the map | It cannot tell whether others reach it. A copy of a majority could change the original's map. |

**Cost.** Forwards still fail until the new map has spread, and for 3 s more if the old address drops packets. A primary of an earlier release ignores the announcement.

**Test.** `NewAddressTest`, and `ClusterStatusTest.aNodeThatAnnouncesAnAddressGetsItOnlyIfItServesThereAloneAndIsNoStrayCopy`.
