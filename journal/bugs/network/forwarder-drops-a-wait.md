# A forwarding node dropped a wait when the primary changed

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** A primary was stopped 1.5 s into a `?wait=settled` that a backup had forwarded. The client got 503, with a majority up.

**Cause.** The 0.7 s in which a forwarder looks for a primary ran from the request's arrival, also while a primary held it.

**Fix.** For a command that waits, the search starts again from when a lost primary was last heard, or from its refusal. A refusal
in the first second leaves as little as 0.2 s, as it does at the node's own replica, so that a minority still refuses within a second.

**Cost.** Such a command can get its 503 up to 0.7 s after the fault, where it got it at once.

**Test.** `ForwardedWaitTest`.
