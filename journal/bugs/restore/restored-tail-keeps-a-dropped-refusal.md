# After a restore, a card that was charged showed as refused

Status: fixed.

Fixed by [restoring into a new history](../../decisions/restore/restoring-into-a-new-history.md). A live archive holds only committed entries. It remains for imported folders, whose unproved outcomes the restore lists.
The test is `NewHistoryTest.aRefusalThatNeverCommittedDoesNotComeBack`. The rest of this page describes `semel recover`.

**Found by** a model, testing [the fix for a backup's uncommitted entries](restored-tail-charges-twice.md) from outside.

**How it showed.** The nodes crashed with a keyed provider's refusal in the primary's log alone, and were backed up. The others dropped that entry and
repeated the call, and the card was charged. After a restore the outcome was `refused`, and nothing was open or unknown.

**Cause.** A restore doubts the effects that those last entries emit, and trusts the outcomes by which they close earlier ones.

**No fix exists** that keeps the other promises. The same copies come from a run in which that entry committed, and clients read the refusal and got replies to the
entry's commands. Dropping the entry there loses commands that were confirmed before the newest copy was taken, even of folders that were only moved.
Keeping it and opening the effect again runs its handler twice.

**What was done.** The primary that marks the restore logs the ID of each third party's effect that ends after the common entry, and of each fenced one that an operator gave up there.
`semel recover` points to those lines. A close does not say how the effect ended, so successes are listed too.

**Test.** `UncertainEffectsTest.aRefusalThatWasDroppedDoesNotCloseAnEffectThatActedLater`, which is expected to fail, and `theOutcomesAfterTheCommonEntryAreNamed`.
