# An endless deadline hung the TypeScript client

Status: fixed.

**Found by** a model, testing from outside.

With `deadlineMillis: Infinity`, no request was answered.

**Cause.** Node takes a delay over 2³¹ ms for 1 ms.

**Fix.** The delay is capped, and `NaN` is refused.

**Test.** `client.test.ts`.
