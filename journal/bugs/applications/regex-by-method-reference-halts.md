# A regular expression in a method reference halted its node

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A match that backtracked for ever through `PATTERN::matcher` halted the primary. As a lambda it got 500.

**Cause.** Only plain calls were replaced with ones that can be stopped.

**Fix.** Method references are replaced too, also for a socket's stream. So are `Pattern`'s `matches`, `split`, `splitAsStream` and predicates. A
match that is still missed, such as a `Scanner`'s, is [left behind](stuck-handler-halts-nodes.md).

**Cost.** None.

**Test.** `ApplicationsTest.aRegularExpressionGivesItsUsualResultAndCanBeStopped`.
