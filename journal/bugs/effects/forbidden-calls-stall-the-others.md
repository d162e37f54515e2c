# Forbidden calls stalled an at-most-once destination with OAuth

Status: fixed.

**Found by** a model that tested from outside. One call in three got 403, and allowed calls waited for up to 73 s.

**Cause.** A token whose first call is forbidden [stops all calls](refused-token-leaves-more-calls-unknown.md) for its pause. That pause grew with every refused token, even those that had worked.

**Fix.** A token that is replaced at once, because it had worked, starts the pauses anew.

**Test.** `ShapedCallsTest.tokensThatHaveWorkedDoNotLengthenTheNextOnesPause`.
