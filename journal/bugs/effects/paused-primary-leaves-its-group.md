# A paused primary was forgotten once its group had moved

Status: fixed.

**Found by** the simulator. A primary was paused just before it wrote an at-most-once call, and its group was moved off it. An operator found nothing at the service and repeated the effect. The node then woke, and the service acted twice.

`FormerPrimaries` refused such decisions only while the node was a member. The manual told operators to switch a silent machine off before they remove it, but healing and moves replace a member unasked.

A former primary now counts until its node is heard, or has left the cluster's map. The price is that a dead node's unknown effects wait for its removal. The simulator's operator now removes destroyed machines, as a real one must.
The first draft waited for ever for a sound node that shared no group with the new primary's, since those exchange no heartbeats. Such a node is now asked for them.
Counting the unwritten call as under way in the simulated service was rejected, since no real service could show it.

**Test.** `SilentPrimaryTest`.
