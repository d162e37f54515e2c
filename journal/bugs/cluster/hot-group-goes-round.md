# A hot group went round a cluster whose nodes were all too slow for it

Status: obsolete since [One probe, and no estimate of capacity](../../decisions/cluster/one-probe.md).

**Found by** a model, in [short runs on a busy machine](../../measurements/checks/counted-twice.md).

**How it showed.** One group had all the load, and every node was short of processor time. The group was handed over every few seconds, with a pause
each time: seven times in 25 s in the simulator.

**Cause.** A node that leads only idle groups seems to have capacity. It learnt otherwise once it had the hot group, and forgot that within 15 s.

**Fix.** A node for which one group alone was too much shows no room for a load that heavy for a minute. That time doubles with each failure, up to 16
minutes, and ends once the node has served as much for 15 s. So each node is tried once, and then ever more seldom.

**Cost.** A node that has recovered waits out that time before load of that weight is spread to it. Lighter groups, and those of a node that fails or
stops, still come.

**Replaced.** A group that is most of its node's load [no longer moves](../../decisions/cluster/one-probe.md#balance).

**Test.** `LoadScriptsTest.aGroupThatNoNodeCanServeNeverMoves`.
