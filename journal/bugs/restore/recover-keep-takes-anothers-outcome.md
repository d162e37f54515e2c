# A payout that was never made succeeded with another's outcome

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by.** A model, testing from outside.

**How it showed.** A cluster was restored without one node, took new payouts, and then kept that node's log. Its unsent payouts took the
outcomes of the new ones.

**Cause.** A restored log skipped only to the receiver's highest sequence, so it issued IDs that the other log had issued and not sent.

**Fix.** After a restore the sequences jump to a number made from the time of day, or by a random amount if the clock does not allow that.
The gap is never reported closed, so a log that is kept later still makes its open effects, and a receiver that keeps closed sequences one
by one is not flooded.

**Cost.** Sequences have about 14 digits after a restore. A receiver keeps the few outcomes that the lost log had not closed.

**Tried and failed.** Sending each effect after a restore, so that the receiver compares bodies, was rejected: two actions can have one
body.

**Test.** `RestoreTest.noIdIsIssuedTwiceThoughNoServiceHasSeenIt` and `theUnsentEffectsOfALogThatIsKeptAfterARestoreAreMadeOnce`.
