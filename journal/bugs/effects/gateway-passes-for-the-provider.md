# A gateway's own reply passes for the provider's verdict

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** With no `replies` rules, a gateway's JSON 400, 402 or 422 is a refusal, and its 2xx that is not HTML is a
success.

**Cause.** A reply does not say who wrote it.

**Fix.** Fixed by [requiring a preset or rules](../../decisions/effects/no-default-verdicts.md). No fix is possible without them. Take two runs with the same bytes on the wire: in one the provider wrote them, and in
the other a gateway did. Semel must do the same in both. If it believes the reply, the second run has a false outcome. If it does
not, no provider's effect ever closes by default.

**Tried and failed.** Build 8faf95b distrusted every 400. Ordinary refusals, such as a bad phone number, then waited for an
operator and opened the breaker, which stopped the good calls too.

**Test.** `AmbiguousServiceTest.aGatewaysOwnJsonIsNoVerdict`.
