# An outage made every call unknown whose key the provider ignores

Status: fixed.

**Found by** a model that tested from outside. In a minute of a gateway's 503s, 120 of 120 Stripe DELETEs became unknown. At an `at-most-once` destination, 14 did.

**Cause.** The breaker spaced its trials by the destination's kind, though a keyed destination sends some operations at most once.

**Fix.** Each call that cannot be repeated needs such a trial's turn, and otherwise backs off. So it fares as [an at-most-once effect does](trials-become-unknown.md). Keyed calls beside it are still tried, and the first answer closes the breaker for all.

**Rejected.** Spacing all trials after one was lost would hold keyed calls for up to 45 s after the outage.

**Test.** `AmbiguousServiceTest.callsWhoseKeyTheProviderIgnoresAreSparedAsTrials`.
