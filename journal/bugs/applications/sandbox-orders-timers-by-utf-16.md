# A sandbox ordered timers' names otherwise than a node

Status: fixed.

**Found by.** A model, reading the code.

**How it showed.** Of two timers that are due together, one named with an emoji came before one named with a full-width letter. A node fires them the other way round.

**Cause.** `Sandbox` compared the names as UTF-16, and a node's index has them as UTF-8.

**Fix.** It compares their UTF-8.

**Test.** `SandboxTimerOrderTest`.
