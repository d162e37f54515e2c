# A release without receivers booked twice when the receiver came back

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** The archive had lost twelve orders. Their courier was down, so the operator released with `--without-receivers`. When it returned, it showed that the archive was incomplete, and took all twelve retries at the same moment.

**Cause.** The check halted only the retired number of the destination. Retries use its new number, which the release had freed.

**Fix.** A release leaves a hold on every number of a receiver that has yet to confirm. It ends by itself when the receiver has. So the option frees only other destinations, and needs no second release.

**Test.** `RestoreWitnessesTest.aReceiverThatWasDownAtTheReleaseGetsCallsOnlyOnceItHasConfirmed`.
