# A late follower's advice shut the live cluster out

Status: fixed.

**Found by** an outside check by a model, on real nodes.

**How it showed.** A node had joined from an empty folder. Its old follower started again, and said to run `--take-over` on its folder. That began another history, and the live cluster answered 503 for good.

**Cause.** The follower asked only whether the plan lists its node. The take-over also asked whether the node had joined, and otherwise made a new plan.

**Fix.** Both ask `Planner.hasPlaceFor`. The follower says that its folder is no longer needed, and a take-over from that folder is refused.

**Test.** `FollowerTest.aStandbyWhoseNodeHasJoinedWithoutItDoesNotShutThatClusterOut`.
