# Ordinary trouble at the peak refuses orders for minutes

Status: open.

**Found by** an outside check by a model, with `c083cef6f` on five 8-core machines. In 207 million orders nothing was lost or doubled. Each row is one run, and none has a test yet.

| Trouble | Seen |
|---|---|
| Payment answers 503 for 45 s | Its drain refused 291,000 requests, with waits of up to 19 s, and had not ended after 205 s |
| The same for 150 s, with two kills | Nodes called their disks nearly full with 14 of 24 GB free, since each waiting call reserves 1 KiB. A change of view froze expiry. 10.7% of the run was refused. |
| A fifth of a week's orders, heap and memory | Refusals began at 11 million orders, as the key maps outgrew their room. With two nodes down, 14,000 of 40,000 a second settled. [The filter](beyond-the-room-for-maps.md) came later, and this run has not been repeated with it. |
| A power cut of all five | They were normal after 35 s, and one led almost nothing until then |
| A backlog that has filled its disk drains | Twice on one machine, the store kept 1.9 of 2.3 GB for minutes. The trigger is not isolated. |

[A late node's groups](a-hiccup-moves-every-group.md), [a return on a cheap disk](../replication/cheap-disk-catches-up-slowly.md) and [short cores](short-cores-refuse-requests.md) have their own pages.
