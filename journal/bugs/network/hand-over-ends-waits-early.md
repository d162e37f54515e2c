# A hand-over ended a wait with 202 before its timeout

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** A wait of 30 s got 202 after one second.

**Cause.** A primary that stopped answered every wait as if it had run out.

**Fix.** Such a wait now fails as maybe applied. A forwarding node or the Java client repeats the command at the new primary, which waits
on.

**Cost.** Other clients get 503 and must repeat the request.

**Test.** `EffectFateTest.aHandOverDoesNotSayThatAWaitHasTimedOut`.
