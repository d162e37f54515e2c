# A window of snapshot chunks

Status: in force.

## The problem

A receiver asked for one chunk of 1 MiB at a time. Over 70 ms that gave a group 8 MB/s, whatever the link could carry.

## The design

A request acknowledges the chunks before its index, and says how many may be on their way. A node's repairs share 14, which fit the 16 MiB that a source queues for one peer.
The source starts at 64 KiB and doubles while acknowledgements come within 500 ms. One variable gives both the window and the chunks' size, so [a slow link](../../bugs/replication/snapshot-over-a-slow-link.md) still carries one small chunk at a time.

| Not built | Why |
|---|---|
| Keeping chunks that arrive after a lost one | TCP loses them only with its connection, so the source just sends the window again |
| A window for moves | They get 30 MB/s, which four single chunks carry over 70 ms. A window would spend that in bursts, ahead of the log. |

In the simulator, with chunks, data and link at a 128th of their size on 1 Gbit/s:

| Round trip | Groups | Share of the link used |
|---|---|---|
| 2 ms | 1 | 95% |
| 70 ms | 1 | 86% |
| 70 ms | 8 | 82% |

This was not timed on real machines. There a connection's own buffers, 4 MB by Linux's default, may allow only about 50 MB/s from each source at 70 ms.

## The log

A node that returned to 35,000 orders a second after 20 s needed 16.5 s, and its loops were under 20% busy for the last half. Each group gained 16 KiB a flush, so by estimate the busiest was the last.
A lagging backup now also gets twice what is new in each flush. That was not timed by itself. At the full peak, with no cores to spare, a return still took 21 to 37 s.

## Acknowledging before the snapshot is whole

[A group is still down](../../bugs/replication/down-during-a-snapshot.md) while a member that its majority needs takes a snapshot. We worked through a second design, and did not build it either.

The member would keep a detached tail of entries after the primary's commit number, acknowledge that, and report it in view changes. A new primary would join a whole log to the tail.
That is safe only while the tail's beginning is on a majority of *whole* logs, which a later primary cannot tell. The tail must also be logged again at each checkpoint, and at the peak it would fill that allowance within seconds, so the group would stop again.
Replay, the checks for forks and old disks, reconfigurations and imports all assume a log without gaps. Waiting loses no data, so we made the wait shorter.
