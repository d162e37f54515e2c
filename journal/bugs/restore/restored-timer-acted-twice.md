# A timer's call acted twice after a restore

Status: fixed.

**Found by.** A model, which restored three real nodes to an earlier time from a complete archive. Fixed.

**How it showed.** Of 329 orders, one had a timer whose call reached the provider under two idempotency keys. Nothing was unknown. A restore from an incomplete archive doubled two.

**Cause.** The order had emitted two effects with handlers, so its chain was *forked*. Such a chain hashes bodies into its keys, and a timer's input too. This input held the due time, as the manual advises, so the restored history drew another root for the timer.
A restore holds a forked chain's calls for that very reason. But a timer's command began a chain that was not forked, so its keys counted as the same in every history. Messages already passed the flag on.

**Fix.** A timer that a forked chain schedules, in a run that a lost history may have made too, stores that. Its command begins a forked chain, whose calls are unknown. `TimersTest` checks it.

| Other option | Why not |
|---|---|
| Leave the input out of the hash | Two handlers that schedule one name could run in another order, and swap their calls' keys |
| Pass the flag on to every timer | One that was stored before the cut has the same root in both histories, and would need an operator for nothing |

**The findings misled too.** They listed the calls of every timer that fired after the cut as `dropped`, which tells an operator to refund them. A restored timer then makes the call again under the same key, and is told that it has succeeded. Those calls are now `dropped-timer`. That costs 3 bytes for each effect of a timer's chain.
