# Repeating a finished `nodes replace` or `remove` failed

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** One run forgot two leaving nodes, and the run that was to see the second out exited with 2.

**Cause.** A node that the map lacks always counted as a mistake.

**Fix.** A node that the map lacks and the cluster file lists counts as removed already. Any other number is still refused.

**Cost.** None.

**Test.** `NodesTest.theClusterGrowsAndShrinksWhileItServes`.
