# A restart of all nodes during an upgrade is taken for a loss

Status: open.

**Found by.** A model that tested from outside.

**How it showed.** Two of three nodes had been upgraded from level 7 when all were killed and started. By the end of the upgrade, nine warnings had said that a group had restarted from disks that lack entries, though none had. In one of two runs a message became unknown too.

**Cause.** [The check of a sender's restarts](snapshots-of-different-moments.md) assumes that a contact with no epoch was stored before the first dated restart. A primary of level 7 can lead after that restart. As a sender it names no epoch, and as a target it drops the contact's. The ops that were heard since then look like ops that the restart lost.

**Options, none built.** Keeping the known epoch when a batch names none helps only with an old sender, and warns falsely after a restart that an old primary began. Dating no restart below level 8 would miss a real loss on disks of level 7.

**Test.** `MessagesTest.aPrimaryOfLevel7ThatLeadsAfterASoundRestartShowsNoLoss`, which is expected to fail.
