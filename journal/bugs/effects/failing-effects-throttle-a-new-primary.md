# A new primary took effects that always fail for an outage

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** After a planned stop, 300 keyed effects that always got 500 held a healthy backlog to one call a second. After a restart,
3,200 fenced ones that always got 503 lay at the head of a backlog, and nothing behind them was sent for minutes.

**Cause.** Only first attempts count towards an address's rate, but a new primary counted its own first call for each effect as one. The good
effects of the past have closed, so a backlog begins with all that ever kept failing.

**Fix.** An inherited effect's call is a retry if its row has a mark or a due time. An effect that fails for the fourth time with no `Retry-After` gets the due
time 1. Such effects rest for a second, in which they can be spilled, and the backlog is read on past them. That entry is only a hint: it is
written only if the log has room, and neither a call nor a spill waits for it.

**Cost.** A fenced effect that keeps failing is logged once more, with its body. Effects whose failures no row shows
[needed another fix](untried-failures-hold-up-a-backlog.md).

**Test.** `FailingBacklogTest`.
