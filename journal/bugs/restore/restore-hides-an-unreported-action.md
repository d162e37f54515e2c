# A receiver's restore hides an action that it never reported

Status: fixed.

**Found by.** A model, reading the code.

**How it showed.** Fixed. A receiver reserves an effect, acts elsewhere, and fails before any reply has counted the reservation. It
returns from an older backup, and the repeat acts again with no alarm.

**Cause.** No record of the action is left at the receiver or at the sender.

**Fix.** The action waits for a second call, which shows that the sender has committed the reservation's count. See [counted reservations](../../decisions/receivers/counted-reservations.md).
This page first said that no fix is possible: a call that was lost before a restart, and one that acted before a restore, leave both sides in the same state. That assumed that the first call acts.

**Test.** `RestoredReceiverTest.aReceiverThatActedAndWasRestoredBeforeItRepliedIsNotCalledAgain`, the simulator's `RestoreNoticed`, and planted mistake 26f.
