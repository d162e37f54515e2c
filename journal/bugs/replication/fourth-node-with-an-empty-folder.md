# The manual's way out of an endless restart wait did not work

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** With `restart-wait = "forever"` and two machines gone, a fourth node with an empty folder did not end the wait, as the manual said
it would. `semel status` went on asking for "one of nodes [4, 5]".

**Cause.** The code was right: an empty node shows no log, so the fifth may still be the only intact holder. The manual and the status were wrong.

**Fix.** `semel status` names exactly the nodes that are still awaited. It and the manual give two ways out: start all of them, on empty folders if
their data is gone, or shorten `restart-wait` and restart the others.

**Cost.** None.

**Test.** `RecoverTest.aWaitForEverEndsOnceEveryNodeThatStatusNamesIsUpThoughWithAnEmptyFolder` follows the advice on real processes.
`RestartWaitTest` shows that one empty node does not end the wait.
