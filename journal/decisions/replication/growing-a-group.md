# From three members to five

Status: in force.

**Problem.** The size of groups was fixed at founding. A team that began on three nodes could bear two failures only after a restore, with its outage.

The protocol needed nothing new for safety. A reconfiguration ends its epoch, and a replica votes in the next only once it holds that committed entry, and so the whole log before it. That argument never used the size.

| Option | Verdict |
|---|---|
| Two learners, and one entry from three to five | No group would ever have four members. But a primary has one learner, and the snapshots, the kept log and the status all count on that. Not built. |
| **One member at a time** | Chosen. The price is a time with four members, who bear one failure as three do, and who do not bear the loss of the zone that has two. So the fourth joins only while the group is whole and both newcomers are up, and the fifth then joins whoever is down. |
| Grow by itself once there are five nodes | It would copy data and change the cost of clusters that have three members on purpose. It cannot be undone, so it is a command. |

Every replica takes the slot that appended a reconfiguration for the next epoch's first primary, and finds it as the view modulo the size. With another size that is another slot, perhaps the newcomer's, who may not lead the view that it starts in. So the primary turns the new list until its own slot fits. No replica needs to know the earlier size.

A node of an earlier release ignores a map with another size, and so all later maps. The command is therefore refused unless every node answers at level 12.

**Checks.** Every eighth seed also runs a cluster that begins with groups of three and grows under the usual faults. Those keep within what three members bear, so two failures after growth are tested only by `GrowthTest`, with real processes. 120 such runs added 382 members and broke no rule. Mistake 89a was caught by seed 11.
