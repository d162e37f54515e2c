# `recover keep` sent an effect that had been repeated before it

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by** a model, testing from outside.

**How it showed.** An operator repeated an unknown charge while its provider was away. Another history made that charge under another key. After `recover keep` the first was sent too.

**Cause.** An [uncertain effect](restored-tail-charges-twice.md) was not made unknown if it had ever been repeated. But a look at the provider's records from before a restore says nothing of what followed.

**Fix.** Only a repeat since the restore counts. A third party's effects are all marked while the restore is pending, when none can be repeated.
A fenced effect's row notes, in its unused nonce, how many restores had made it uncertain when it was repeated.

**Cost.** A third party's effect that was repeated after one restore, and is still open in the copy of the next, is unknown again.

**Test.** `UncertainEffectsTest.aRepeatFromBeforeARestoreDoesNotCountAfterIt`.
