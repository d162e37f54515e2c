# The TypeScript client sent a command after saying that it never ran

Status: fixed.

**Found by** an outside check by a model.

**How it showed.** 24 orders whose deadlines ended during a TLS handshake failed with `maybeApplied: false`. 18 of them were then stored and charged.

**Cause.** The client made each stream at once, and took one with no ID for unsent. Node.js writes such a stream when the connection opens, even if it has been closed, and only then resets it.

**Fix.** Requests wait in the client until their connection is open, and one that ends meanwhile never gets a stream. A request with a stream counts as possibly sent.

**Test.** `client.test.ts`: "a request that ends while its connection opens is never written".
