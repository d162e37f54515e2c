# At-most-once calls went on with a refused OAuth token

Status: fixed.

**Found by** a model, as a lead, and then shown in a test. Each one became unknown, for up to 30 s.

**Cause.** [A token stays in use for its pause](one-forbidden-call-starves-an-oauth-destination.md), and did so even after its refusal had left a call in doubt.

**Fix.** Such a refusal stops at-most-once calls at once. If the token has had a success, it is also replaced at once, so forbidden calls starve no others.

**Test.** `ShapedCallsTest.noAtMostOnceCallFollowsOneThatItsTokenHasLeftUnknown`.
