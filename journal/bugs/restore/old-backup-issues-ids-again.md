# A restored backup of the last release issued third parties' IDs again

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by** a model, testing from outside.

**How it showed.** A backup that e92b62ad had written was restored without one node. New charges then had the `semel-effect` IDs of charges that the
provider had already taken. Their drawn keys differed, so nothing acted twice, but a look-up by ID found another action.

**Cause.** A group with an absent member stays at feature level 3. There only fenced destinations jumped, since the record cannot say that a jump was made.

**Fix.** At that level a third party's jump is owed while its last sequence is still the restored one, and is made before the restore is marked as ended.

**Cost.** The sequences jump once more when the level rises.

**Test.** `RestoreTest.noIdIsIssuedTwiceThoughNoServiceHasSeenIt`, at level 3.
