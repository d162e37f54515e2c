# A restart of all nodes during an upgrade is taken for a loss

Status: fixed.

**Found by.** A model that tested from outside.

**How it showed.** Two of three nodes had been upgraded from level 7 when all were killed and started. By the end of the upgrade, nine warnings had said that a group had restarted from disks that lack entries, though none had. In one of two runs a message became unknown too.

**Cause.** [The check of a sender's restarts](snapshots-of-different-moments.md) assumes that a contact with no epoch was stored before the first dated restart. A primary of level 7 can lead after that restart. As a sender it names no epoch, and as a target it drops the contact's. The ops that were heard since then look like ops that the restart lost.

**Fix.** The assumption is now a fact in the contact's row. The primary that begins a full restart writes the time at which its group had stopped into each contact that has no epoch. Whoever stores a later op with no epoch drops that time, as level 7 does by itself. A contact with no time is compared with nothing.

**Cost.** After a full restart, a group that uses messages reads one row for each group before it reads a batch. A loss goes unnoticed if a primary of level 7 takes part in the first exchange after it, as it did at level 7.

**What was considered.** Keeping the known epoch when a batch names none helps only with an old sender. Dating no restart below level 8 would miss a real loss on disks of level 7.

**Test.** `RestartedMessagesTest.aSenderOfLevel7ThatLeadsAfterASoundRestartShowsNoLoss`, and its twin for a target.
