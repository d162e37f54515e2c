# A purged key's timer raised a false alarm

Status: fixed.

**Found by.** A model, testing real processes from outside.

**How it showed.** With no fault, `semel status` exited with 3 and named stuck timers, while keys were purged shortly before their timers were due.

**Cause.** [An earlier fix](one-keys-timers-hold-up-the-others.md) deferred such timers, and every deferred timer counts as stuck. It took that count for harmless.

**Fix.** They [wait in memory](other-keys-outage-holds-a-sound-keys-timers.md) for the purge, and are not deferred for it.

**Test.** `DeferredTimersTest.thoseThatWaitForAPurgeAreNotStuckAndFireAsSoonAsItIsSwept`.
