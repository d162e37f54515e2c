# A receiver's restore hides an action that it never reported

**Found by.** A model, reading the code.

**How it showed.** Open. A receiver reserves an effect, acts elsewhere, and fails before any reply has counted the reservation. It
returns from an older backup, and the repeat acts again with no alarm.

**Cause.** No record of the action is left at the receiver or at the sender.

**Fix.** None is possible. Take two runs: in one the call was lost on its way and the receiver restarted, and in the other it
acted and was restored to its state before the call. Both sides hold the same state in both runs, and the first needs the repeat.
Only the service's own records of its actions tell them apart.

**Test.** `AmbiguousServiceTest.aReceiverThatActedAndWasRestoredBeforeAnyReplyIsNotCalledAgain` is expected to fail.
