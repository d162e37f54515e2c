# Sharing a declared rate in a cluster of any size

Status: in force.

## The problem

Each node owned its groups' part of `calls-per-second`, and lent it through heartbeats. Those stay within a cell of five nodes. So with a limit of 200, one busy key got 200 calls a second on five nodes, and 50 on 20.

## Options

Only the last was built.

| Option | |
|---|---|
| Pass loans on from peer to peer | Cells share no node, so nothing would cross. |
| One group books the time of every call | Each call waits for a round trip, and that group's outage stops all others' effects, which P3 forbids. |
| Nodes hand unused calls to one group, and draw them from it | Nothing need be recalled. But half a second's calls are on their way at any time, and can all be spent at once. |
| **One group leases shares of the rate** | Calls below the limit wait for nothing, and a node that cannot reach that group falls back on its own groups' part. |

The broker logs nothing. Each request says what its node holds, and the broker counts the larger of that and its answer, since an answer may be lost. So what one node gives up is free only after
its next request. A new broker raises no share until it has heard from every group, or a lease has passed. It answers only after its view is confirmed, as for a read.

A destination with a limit costs each node that leads a group two requests a second, or ten while it calls. Other destinations cost nothing.

## Measured

`DeclaredRateTest` runs the real shares and broker, with answers that take up to 70 ms.

| | Before | Now |
|---|---|---|
| One busy group and a limit of 200, on 5, 20 and 64 nodes | 200, 50, not run | Within 1% of 200 |
| Most calls in any second, while demand moves and the broker is replaced | Under 1.03 times the limit, with no broker | The same |

**A wrong guess:** a node that had made one call kept its share for the half second of an idle node's renewal. At a limit of 30, one quiet call a second then cost the busy keys 8 of their 30.
The simulator found that. A node now renews quickly once more after its last call.

**A bug that the simulator found:** a deposed primary that heard nobody, but could still send, went on claiming its group's part. Its successor got none, and two effects waited for good.
A primary that hears no majority now claims nothing.

A reservation's second call was not counted before, so such a receiver could get twice its limit. It is counted now.

## As built in 2.0.0

- A node that becomes busy has its share within 0.7 s, or 2 s if the node that held it has died.
- If the dividing group is out of reach for 4 s, each node goes on with a share for the groups that it leads.
- A group's effects go in order until one has waited for a second, or 128 wait. Keys then take turns.
