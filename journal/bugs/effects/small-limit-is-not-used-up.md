# A backlog does not use all of a small limit

Status: fixed.

Fixed by [spacing calls at a limit](../../decisions/effects/all-calls-alike.md), which uses 99% of it.

**Found by** a model, which checked the tests that changed with [the window](../../decisions/effects/one-window.md). One had been lowered from 90% to 85%.

**How it shows.** Five nodes drain a backlog into a service that takes 50 calls a second in bursts of five, and has no `calls-per-second`. In a model they use 88% of that limit, where build f4311948 used over 90%. Nothing is lost.

**Likely cause.** Each node's window is below one slot. It calls until it is refused, and rests for about 0.3 s. The service's burst is full after 0.1 s, so its time is wasted whenever all five rest for longer.

**Tried.** An even gain of 1.4 or 1.5 slots a second, in place of 1.25. Both still used 88%, and sent 1.47 times the limit, where 1.45 is allowed.

**Test.** `WindowTest.aBacklogsFailuresAtALimitAreNotBlamedOnItsEffects`, which requires 90% again.
