# A message to the outbox could choose a provider's key

Status: fixed.

**Found by** an outside check by a model.

**How it showed.** A worker sent the built-in outbox a `transact` whose call had `idempotencyKey`. The message succeeded, and the call was never sent and became unknown.

**Cause.** The outbox lets a timer or a message have a chosen key, since an earlier release may have accepted it. It cannot tell a new message from an old one.

**Fix.** The sender's run fails, for a jar and a worker alike. What is stored already goes on as before: the outbox's own chains, and a message that a library has queued.

**Test.** `SentChosenKeysTest`.
