# A node of an earlier release keeps a lapsed key taken

Status: obsolete. Chosen keys are gone: [an action is emitted once](../../decisions/effects/emitting-an-action-once.md).

**Found by** a model that tested [a fix](new-group-forgets-its-claims.md) from outside. It is that fix's cost, and the bug that it mended was a double action.

The last node of e93facdb restarted during an upgrade, and then led its groups again. Four of twelve keys that were used again, over three lifetimes later, became unknown and could not be repeated.

**Cause.** While that node was down, nobody heard a node of its release, so the keys' rows were kept for 14 days more. That release takes a key for claimed for as long as it has a row. An upgraded primary reads the row rightly.

**Left to try.** A group could record that it was founded by this release, and so needs no short rows.

**Test.** `SharedKeyAgeTest.aKeysRowEndsWithItsClaimsWhileAMemberOfAnEarlierReleaseIsDown`. It is expected to fail, and passes without that fix.
