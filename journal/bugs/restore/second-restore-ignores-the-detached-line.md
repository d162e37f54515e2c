# A second restore ignored the `detached` line that the first had lacked

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** The operator restored without the line, started the nodes, saw the mistake, and restored again with it. The archive still counted as complete, and a retry acted again.

**Cause.** `Planner` weighed evidence only against the source and later histories.

**Fix.** Evidence against an earlier history sets [the parting](restoring-again-with-incomplete-repeats-retries.md), unless a restore that led to the source has acted on it.

**Test.** `PartingTest`.
