# A 401, 425 or 429 from a gateway that had passed the call on

Status: fixed.

**Found by.** A model, reading the code.

**How it showed.** An at-most-once effect acts, a gateway answers one of these, and the effect is sent again.

**Cause.** These statuses mean that a request was not applied, and Semel believes them.

**Fix.** Fixed by [no default verdicts](../../decisions/effects/no-default-verdicts.md). These statuses are doubts, unless a rule recognises the provider's own, or `http-status` declares that there is no gateway.
Without such a rule, a rate limit makes at-most-once effects unknown.

**Test.** `AmbiguousServiceTest.aCallThatIsTurnedAwayAfterItActedIsNotRepeated`.
