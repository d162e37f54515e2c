# The cluster map, and founding

Status: in force.

## The problem

Operators must be able to change the set of nodes, from anywhere and concurrently, without any master
on the data path. And a blank node cannot tell a new cluster from its own lost disk.

## The map is a wish

Who votes in a group is decided by that group's log alone. The map only says where groups should be,
and primaries work towards it. So a stale map can delay a move, or undo one for a moment, but cannot
harm safety, and nodes can serve from their own copies.

Versions come from a compare-and-set in an ordinary group, through a built-in application of under 100
lines. A separate group for the map was considered and not built: it would have needed its own
placement, repair and status. The command computes the new placement, not the handler, because a
handler runs on an event loop that orders share.

## Spreading it

Heartbeats carry the version, which was the first plan. It is not enough: [placement](placement.md)
makes cells that share no group, so heartbeats never cross between them. Each node therefore also asks
one random node a second, and hangs up. That costs the same at any size and needs no node in
particular. The command tells every node too, only to save those seconds. The primary of the map's
group reads the map once a second, for a change whose proposer died before it heard the answer.

On ten node processes in two cells, a change that nobody announced reached every node in 1.0 s (one run).
With three members of the map's group dead, the other cell took all 56 commands sent to it.

## Founding

The first members of a group include their disk identities, so `init` must collect these first. If a
blank node stored its identity, a copy of that folder could later be restored and found the same
groups again, as a full member with no memory. So a blank node keeps the identity that it offers in
memory only. It founds only if the first map names that very identity; after any restart it has
another, and is swapped in as a stranger.

The cluster's name is a hash of the offered identities. With a random name, two `init`s at once could
each win some of the nodes and leave two broken clusters. With the hash they send the same map.

`init` needs every node, not a majority. A majority of blank disks is exactly what a bad accident
looks like, and the two nodes that do not answer may hold the only data.

## A wrong guess

Status first showed a group as serving whenever its primary reported an opened view. With two of three
nodes dead, the survivor went on reporting its six views. A view is
now shown only while its primary hears a majority.

## A map that is larger than a request

That of 1,300 nodes with long names and 1,024 groups is 359 KB, and got 413. Sending only changes would not have helped the first map, or a node that has none. In gzip it is 39 KB, and one of 5,120 nodes,
the most that can hold a replica, fits too. Smaller maps stay plain, so earlier releases read them. Three processes took such a map of 1,300 nodes, changed it, and restarted with it.

## As built in 2.0.0

The cluster takes a new `http` address by itself, once the node serves there and no longer answers at the old one. So step 3 is needed only if `peer` alone has changed, if the other nodes run without the new `peer` in their files, or if nodes have swapped addresses.

A peer accepts a node only at the map's address, or at the one in the peer's own cluster file while nothing is connected from the map's. So a copy that is started elsewhere disturbs nothing. If two processes claim one address, only the one that answers calls to it is accepted.
