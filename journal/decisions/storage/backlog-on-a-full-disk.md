# A backlog on a full disk

Status: in force.

[Operations](../../../docs/disks.md#when-a-disk-fills) describes the result.

## The problem

In the [second outside check](../../measurements/checks/second-outside-check.md#a-backlog-filled-the-disks-and-the-nodes-stopped), three million charges waited on disks that were nearly full, and four nodes halted.
`BacklogScriptsTest` plays that with a reserve of 1 MiB and a few thousand charges. Nodes halted in its four scripts that drain, and in the fifth a group moved for nothing. Five things were wrong.

| Cause | Now |
|---|---|
| The reserve was the same whatever was owed. | It grows by 1 KiB for each open effect of a destination that has had a handler. A checkpoint round reads the counts from the groups' metadata, so backups know them too. |
| A primary never looked at a disk before it decided an outcome or extended a lifetime. | Heartbeats say what room is left for commands, for outcomes and for work that frees room. A primary keeps within its own room and a majority's. |
| A backup's stop at 16 MiB was a flag, up to 300 ms old. | It is a position in the log. |
| One signal stood for memory and disk, and slowed drains. | A drain ignores it while the disks are short, since no command then needs what it would leave. |
| A short node handed its groups to any that was not short yet. | Most peers must have a whole reserve more. |

## Why the wait ends

Open effects hold expiry back, so outcomes that wait for expiry could wait for ever. Extending the open keys' records breaks that circle, but needs room of its own.
So half of an effect's 1 KiB is kept from outcomes, for that copy. When outcomes have used their half, the hold falls to a minute at most, the records are copied, expiry
passes the effects, and the originals go with all else that was due. In the script, receipts of more than twice the disk drain in this way, in several rounds.

**The limits.** 512 bytes is a figure for Larkfield, whose orders take about 560 in all. If the outcomes and the keys' records are both much larger, or outcomes write permanent records
without end, they wait for an operator. Queries go on, and nodes restart. If another program takes the room for the copy, outcomes wait even where they would have fitted.

| Not built | Why |
|---|---|
| Measure an effect's size, as the log's bytes over the commands | Idle entries and outcomes add bytes and no commands, so the figure would rise during the very drain that it is for. A restart forgets it. |
| Let outcomes take everything first | Those that do not fit then leave no room for the copy, and nothing can end the wait. |
| Learn the age of inherited effects, so that expiry follows a drain after a view change | A bucket is up to half as wide as the hold is long, so much of the drain must fit anyway. |

## The pace near the end

The first version gave each group a rate, its share of the room over 4 s, and only once commands had stopped. When expiry freed enough for commands, the limit went, and one burst
of outcomes left the simulated group with no primary. It also gave a lone busy group a 64th of what was there. The second needs no rate and no shares, and always holds: an outcome
may be decided while the node has logged under a sixteenth of the room since that was last renewed. With the least room at which commands are taken, that is 30 MB in 100 ms.

**A wrong lead.** Nodes still halted in the script, inside snapshots. A snapshot may copy a whole block file at once, and the script had shrunk the reserve 512 times but not the files. Real
files have 15 MiB, against a margin of 256. The scripts now shrink both.

## Holding and extending both stay

Holding alone lets one stuck effect stop a group's expiry for good. Extending alone needs the hold while it works, and copies every record of a backlog again and again. What
was wrong is that the hold ended after the retention, however many effects were open. It now lasts at least a second for each 32 of them, up to the same hour. A backlog that grows faster than
that is never copied while it grows, and copying costs a group about 64 keys a second in the long run, where it could take 1,280. The fifth of a node's CPU was not measured again.

## On real nodes

Five nodes with 16 groups ran Larkfield on disks in memory, with a retention of 30 s, while its payment service was down. They are single runs on a machine with several times more work than cores, so
their times mean nothing. No node halted, and the lab's audit was clean each time. The earlier code was not run at this size, where its reserve would probably have sufficed.

| Disks | Charges that waited | What happened |
|---|---:|---|
| 720 MB | 112,000 | Commands stopped at about 630 MB free. The drain took about 25 s and 40 MB. One group moved meanwhile. |
| 2,000 MB | 917,000 | Commands stopped at about 1,510 MB free. All five nodes were killed during the drain. It ended, and no disk had less than 1,340 MB free. |
| 1,500 MB, cut to leave 78 to 110 MB as the outage ended | 146,000 | Outcomes waited, and queries were answered. All five nodes were killed, and started again. The drain ended once the room was given back. |

Until expiry began, the second drain took about 300 bytes for each charge. For three million that is 900 MB, against the old reserve of 512. The price of the new one is that an outage stops
commands sooner: a waiting order counts for about 1,550 bytes, not 530. Outcomes that wait for expiry were seen to end only in the simulator.

Random seeds now fill every disk as an outage ends. In 200 seeds, 7 extensions began for want of room. Those seeds check the promises and progress; only the scripts check that no node halts.
