# A bucket's replica at another port counted as the original

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A restore from a lagging replica on the same host counted as complete, and a retry repeated a call.

**Cause.** The origin held only the endpoint's host.

**Fix.** It holds the port and the path too. What level 7 wrote has neither, and matches by host until the next manifest. See [the decision](../../decisions/restore/the-named-storage.md).

**Tests.** `OriginTest`.
