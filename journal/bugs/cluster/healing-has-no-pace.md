# Healing copied replicas as fast as the network allowed

Status: fixed.

**Found by** a model, reading the code.

**Cause.** Every snapshot for a group that lacked a copy had the node's whole rate, 1 GB/s. That suits a member that an operator has just brought back. Healing begins by itself, perhaps at the peak.

**Fix.** `SnapshotIntake.Purpose` has three paces. A node that takes the place of a member that is down gets at most 100 MB/s. A node that rebuilds its own disk, or without which a group cannot commit, keeps the whole rate.

**Cost.** On a faster network, groups stay short for longer: 17 minutes for each 100 GB that one node takes. The figure was chosen, not measured: about three times a move's, and under a tenth of 10 Gbit/s.

**Test.** `HealingPaceTest`. In simulated time a move takes 85 s and healing 42 s.
