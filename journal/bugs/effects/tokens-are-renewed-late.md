# OAuth tokens were renewed late, and an expired one was used

Status: fixed.

**Found by** a model, with three real nodes, an issuer of its own whose tokens live 8 s, and about 17 calls a second to each of two destinations. Each figure is from one run.

| The issuer | Cause | Before | After |
|---|---|---|---|
| Takes 3.4 s | A token's age counted from the request, but the wait for its renewal from the answer | Calls waited up to 6.3 s | 0.5 s |
| Gives one token until it expires | `expires_in` of 0 counted as absent, so the token was trusted for ten minutes | 13 calls got 401 | None |

The first cause would also have stopped calls for up to half a life after a machine was suspended. Without a `retry` rule, the second makes at-most-once effects unknown.

**Fix.** Renewal goes by the token's age, which it reads every second. A life of 0 means "expired" once the issuer has named any other. Refusing it always would shut out an issuer that means "unlimited" by it.

**Tests.** Two in `ShapedCallsTest`.
