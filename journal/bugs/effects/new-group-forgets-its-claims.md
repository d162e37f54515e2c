# A new group forgot its claims early, and a waiting call acted again

Status: fixed.

**Found by** the simulator's seed 6015636 at 79ad4966. It has not been shown on real processes.

**How it showed.** One node of a new cluster lost power before it had been heard. A call with a chosen key succeeded, while an equal one waited at a paused destination for six times `key-lifetime`. That one was then sent as the key's first use, and the provider acted again.

**Cause.** A key's row is [kept for 14 days after its claims end](waiting-effect-outlasts-a-later-claim.md), but only from feature level 9, because an earlier release would take the key for held all that time. A new group is below that level too, until all of its members have been up at once.

**Fix.** The row is cut short only while the primary also hears a node of such a release.

**Cost.** Such a node may be down during an upgrade, and then return as primary without being upgraded. A key that was claimed meanwhile can then stay taken for up to 21 days, so [a new action with it becomes unknown](old-node-keeps-a-lapsed-key.md).

**Test.** `SharedKeyAgeTest.norIsOneInANewGroupThatHasYetToHearAllItsMembers`, and the seed in `SimulationTest.seedsThatOnceFailedAreClean`.
