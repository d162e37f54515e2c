# Healing stopped for good beside a node that was back

Status: fixed.

**Found by.** A model that killed a second of six real nodes just after the first had returned. Fixed.

**How it showed.** Every group stayed a member short while node 1 ran with no replicas. `semel status` said that four nodes are too few, and that node 1 would get replicas after `heal-after`. It never did.

**Cause.** A dead node came back only while no other was absent, and the absent one could be given up only once the dead one was back.
A return also skipped the check for room, so a node with a nearly full disk would have been given its whole share.

**Fix.** If no node can be taken for dead, one may come back, unless so many are absent that it may be a split. It needs room as any other receiver of replicas does, and the new placement gives nothing to an absent node.
`semel status` says what it waits for. One change for both the return and the death would copy less, but could leave the returned node with a small share for good.

**Tests.** `HealingPlanTest.aNodeThatIsBackTakesTheReplicasOfTheNextToDie`, and the two after it.
