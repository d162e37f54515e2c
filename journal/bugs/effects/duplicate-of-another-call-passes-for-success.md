# A duplicate of another call passes for a success

Status: fixed.

Fixed.

**Found by** a model that did not write the code, on real processes.

**How it showed.** A refund chose its charge's key, and rightly became unknown. An operator repeated it, in the belief that the provider keeps paths apart. The provider answered "duplicate",
and the refund succeeded with nothing refunded.

**Cause.** A `duplicate` reply to a chosen key was always a success, since the key names the action. Here the key was known to name another.

**Fix.** An effect that was let through with another call's key is judged like any repeated effect, so a duplicate leaves it unknown. A provider that replays the first answer instead
still gives a false success, which is the operator's risk in `repeat`.

**Test.** `ChosenKeyTest.aDuplicateReplyIsNoSuccessForACallThatWasRepeatedUnderAnothersKey`.
