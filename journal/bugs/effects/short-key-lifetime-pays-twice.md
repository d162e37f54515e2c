# One clock that was a little fast doubled a call with a short-lived key

Status: fixed.

**Found by** seed 6014081. The check was then eased, and P3 gained an exception for a `key-lifetime` under 100 s. A model that read the check found that it excused a real double action.

**How it showed.** A primary's clock was a little fast, which passes for right up to 5 s. It dated a call's mark by that clock. Its successor, whose clock was right, took the key for younger by that much, and sent it again after the provider had forgotten it. The margin is a tenth of the lifetime, which covers 5 s only from 50 s on.

**Wrong guess.** That one tolerance could serve both to count a delay and to date a key. A delay is safe if its start is late, and a key's age only if its start is early.

**Fix.** A mark takes a time that a majority's clocks have really shown. See [Only a fresh answer says that a time has not passed](../../decisions/effects/fresh-clocks.md). A mark that an earlier release made keeps its date.

**Tests.** `ExactlyOnce` has lost the excuse, without which that seed failed on the old code. A change of scheduling gives a seed another story, so `PausedPrimaryScriptsTest.aKeyThatAFastPrimaryDatedIsNotSentAgainOnceItHasLapsed` scripts it. Planted mistake 92d restores the bug.
