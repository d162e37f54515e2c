# A wrong clock refused webhooks

Status: fixed.

**Found by** a model, reading the code.

A node whose clock was over five minutes off would answer genuine events with 401.

**Cause.** It judged a signed time by its own clock.

**Fix.** It uses the median of the clocks that it hears, if its own is far from that.

**Test.** `MemberClocksTest.aNodeWithAWrongClockJudgesSignaturesByTheOthers`, which covers the time but not the webhook.
