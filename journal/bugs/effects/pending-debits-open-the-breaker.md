# A run of pending debits opened the breaker

Status: fixed.

**Found by** a model that tested from outside.

Stripe answered 300 bank debits with its own 200 `processing`. The status said "unreachable: HTTP 200", and the debits went at two a second.

**Cause.** Every reply that made an effect unknown counted as a failure of its address.

**Fix.** A 2xx or 402 that a preset's own rule calls unknown counts as an answer for the breaker and the limits. The effect is unknown as before. The service's own 500 still opens the breaker, since each further call would be left unknown by the same outage.

**A first fix was too wide.** It [spared failures that a service reports in a 200](outage-in-a-200-makes-the-backlog-unknown.md).

**Tests.** In `AmbiguousServiceTest`: `aRunOfPaymentsThatTheServiceCallsPendingSlowsNoCall`, `aRunOfTheServicesOwnFailuresStillOpensTheBreaker` and `soDoesARunOfFailuresThatItReportsInA200`.
