# A purge lost a message's refusal without a trace

Status: fixed.

**Found by** a model that compared the guarantees with those of earlier releases.

**How it showed.** A key sent a message with an outcome handler, such as a payout of its balance, and was purged. The target refused it. The message closed with no handler and no row, so nobody could learn that the money had not arrived. Without a handler, the same refusal was kept.

**Cause.** Closing took a handler's name for proof that the handler had heard the refusal, but an orphan's never runs.

**Wrong guess.** [The fix for calls](purge-loses-a-charges-outcome.md) left messages out, because a run is recorded in its target's key. A refusal is not.

**Fix.** An orphan's refusal is kept like one that has no handler, with only its names and status. It stays until an operator discards it. The stored form is the one that a purge already gave to kept refusals.

**Test.** `OrphansTest.aMessageThatIsRefusedAfterThePurgeIsKeptForAnOperatorAndOneThatRanIsNot`. The test with markers in that class had counted on the loss, and now expects twelve late refusals where it expected six.
