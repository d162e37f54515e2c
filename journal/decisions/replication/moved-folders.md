# Moved folders, and what a copy proves

Status: partly replaced by [Deleting `semel recover`, and copies that never go on by themselves](../restore/deleting-recover.md).

## The problem

[Copies got no vote](copies-and-late-holders.md), which made two harmless things that 1.0.0 allowed into outages.

- Two of three folders were moved while the third node ran. The copies waited for a majority of originals for ever. The third node
  still held its view, so `semel status` said that every group served, and `semel recover copies` skipped them all.
- All three were moved, and status advised going back. A copy that only waits still writes its boot record, and its peers remembered
  that. Each original then lacked "writes that node 2 has seen", and was set aside.

## Going on with a majority of copies

| Option | |
|---|---|
| Mark a clean stop in the folder, and trust a copy of it | A backup of a stopped node looks the same, so a restore would pass for a move and send effects again |
| Trust any copy that a running member does not expose | One old copy and two members that were cut off from it would lose commands. The simulator's "put an old copy back behind a split" is that case. |
| The same, but only if the originals are too few | The first copy to be trusted makes a majority with the originals, and the view starts without the log of a second copy, which may be the only holder |
| Run `recover copies` by itself | Safe, but every open third-party effect falls into doubt for a move |
| **Compare every member's log, if a member that kept running vouches** | Chosen |

The rule applies only where the group used to wait for an operator, whose command takes the same log. What is given up is
the restore's mark, in one case: every holder of a command is on an old copy, and the running member was cut off from them all.
A cluster that was stopped whole still waits, since nothing tells its move from a restore.

Copies must stay silent until they know that the rule can be met. Otherwise they would enter views beside a restarted original, and
so make their own originals old. That is why `Vouch` is part of recovery, although a report already says whether its sender vouches.
Both new messages go only to nodes of level 3, because an older node drops the rest of a frame after a tag that it does not know.

## A copy that promised nothing

Its frames carry the offset 0 until it sends a message that can count toward a majority. Peers then keep the position that they knew
before, so an older disk is still exposed. Every boot could do this, but a delayed heartbeat of an earlier boot can then be admitted
again after a later one, so only copies do.

Status advises going back only while every replica of every group is a copy. In a larger cluster some groups may have gone on
with a copy, and its original is then truly old.

## A primary that nobody answers

Status went by the nodes' heartbeats, and the copies' nodes were up. It now uses the test by which the primary refuses clients.
Reporting that state as `no-majority` was tried on paper and dropped: a node with such a replica says that it cannot lead, so one slow
group would have moved all the others.

## A provider's 400

[True outcomes](../effects/true-outcomes.md) made every 400 a doubt, because a gateway with a request ID in its JSON had 60 of 60 effects refused.
With the tables from 1.0.0's manual, no Stripe or Twilio error then reached the application.

| Option | |
|---|---|
| Any JSON 400 is a refusal | Brings the 60 back |
| Only one with a field such as `error` or `code` | Each provider that names it otherwise stays stuck |
| **Any but one that holds only `message` and a request's ID** | That is what Amazon's API Gateway and Kong write. Another gateway's 400 passes for the provider's, as in 1.0.0, unless a rule names a field. |

404 stays a doubt, since a missing route is the commonest answer of a gateway. `replies.done = [409]` is read as `duplicate`,
which is what the old DoorDash example meant by it.

## As built in 2.0.0

Three kinds of copy cannot tell that they are one, which is why the manual says to mark copies too: one that release 1.0.0 last ran on; one taken under a second before the node stopped and then written over the same files; and one whose `stamp` gets its old inode number on a file system with no birth times. A folder that is renamed, remounted, or given another owner or mode is no copy.

Before it votes, a node checks its whole log, its store's open files, and up to 256 MiB of the rest. Other damage gives no wrong answer, because every read is checksummed and a vote rests on the log alone.
