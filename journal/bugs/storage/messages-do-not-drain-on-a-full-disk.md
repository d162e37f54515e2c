# Messages and timers did not drain on a full disk

Status: fixed.

**Found by.** A model, testing real processes from outside.

**How it showed.** About 880 stuck messages of 200 KB had filled the disks. After their fix was deployed none ran in 420 s, though each would have freed 200 KB and written a counter.

**Cause.** A message's run was held to the rule for clients, which gave no credit for the message's own row. Timers stopped altogether. A command that only unscheduled did not count as making room. Each retry that failed with new words wrote its whole input again.

**Fix.** [One function](../../decisions/load/admitting-by-net-change.md) admits a decision by its source and net change. While a disk is short, a retry that fails writes nothing, so a message's listed reason can then be old. A first failure still moves the row once, since only a stuck message can be cancelled.

**Test.** `DrainingTest`: the four tests of a full disk.
