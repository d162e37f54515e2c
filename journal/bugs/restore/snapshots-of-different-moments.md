# Disks from different moments repeat a message's run

Status: fixed.

**Found by.** A model, reading the code.

**How it showed.** The manual admitted it. Every disk is put back from unmarked snapshots, and a sender's group is older than its target's. A message that had run and closed is open again, and runs a second time. Nothing reported it. [An older target](older-target-loses-a-messages-run.md) is another bug.

**Cause.** Groups store how far they have heard each other's logs, but only a restore from an archive compared that.

**What failed.** The first fix named only the op of the sender's last full restart in each batch. It missed a second restart before the next batch, the same snapshot put back twice, and disks of level 7, which a model that tested from outside saw once. A later sound restart also cleared the doubt. Doubting every contact of level 7 would have warned in ordinary upgrades.

**Fix.** A group that uses messages dates each full restart, and each batch lists its *epochs*. The target finds where the epoch that it last heard has ended. If it had heard that op, or the epoch is not the sender's, it warns and stores a time, and whatever the sender can have had by then becomes unknown. If the epoch has left the list, only messages older than the list are doubted. A contact of level 7 is compared with the epochs that began after its own group had stopped.

**Cost.** Nothing before a first full restart, and then 30 to 100 bytes a batch. Until they were mended, messages became unknown needlessly after [eight restarts](eight-restarts-hold-a-message.md), or [one during an upgrade](restart-during-an-upgrade-holds-messages.md).

**Test.** `RestartedMessagesTest`.
