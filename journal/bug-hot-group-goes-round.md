# A hot group goes round a cluster whose nodes are all too slow for it

Open.

**Found by** a model, in [short runs on a busy machine](counted-twice.md).

**How it showed.** One group had all the load, and every node was short of processor time. The group was handed over every few seconds, with a pause
each time: seven times in 25 s in the simulator.

**Cause.** A node that leads only idle groups seems to have capacity. It learns otherwise once it has the hot group, and by then another looks idle.

**Tried and failed.** No fix was tried. Nothing is lost, and remembering a failed move for longer would also keep groups from a node that has recovered.

**Test.** `LoadScriptsTest.aGroupThatNoNodeCanServeStopsMoving`, which is expected to fail.
