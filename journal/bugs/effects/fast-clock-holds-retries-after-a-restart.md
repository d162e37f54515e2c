# One fast clock holds keyed retries after another node restarts

Status: open.

**Found by** a model, [trying the held retries](../../measurements/checks/trying-held-retries-answers-and-events.md).

**How it shows.** One clock of three has always been a day fast, and keys last 24 h. Eight calls are in doubt. A node with a right clock restarts, and leads a group again. That group's two calls were not retried in 45 s, and after a restart of all nodes none of the eight was. Left alone, they would become unknown. `c083cef6f` retried all eight after the single restart.

Setting the clock ends the wait. Stopping the fast node does not, since its last reading runs on. The effect's detail blames "the clocks", and `semel status` named no node.

**Cause.** [A lead is excused](../../decisions/effects/any-clock-holds-a-retry.md) only if the primary's own process saw it before the key was dated.

**It can be fixed.** After one restart, the run does not look like a standstill: the other two nodes have seen the lead since before the key. They could tell the primary, or each group could log its members' leads, which would outlast a restart of all. Only a node that first appears with its lead after the key was dated looks like the witness of a standstill. Neither has been built. The rule stays, since the bug that it replaced acted twice.

**Test.** `PausedPrimaryScriptsTest.evenBesideAClockThatWasFastAllAlong`, expected to fail.
