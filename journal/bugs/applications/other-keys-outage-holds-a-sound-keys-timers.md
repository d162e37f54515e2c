# Other keys' outage held a sound key's timers

Status: fixed.

**Found by.** A model, testing real processes from outside.

**How it showed.** 4,200 keys' timers waited for a quota. Another key had a timer fall due while it was being purged. That timer and all of its later ones were over 50 s late, though the purge took 2 s.

**Cause.** [An earlier fix](one-keys-timers-hold-up-the-others.md) deferred a timer for a purge, or behind 256 others of its key. It guessed that this would cost a second. But one sweep frees all deferred keys, and first retries each earlier one, at four a tick.

**Fix.** Such timers wait in memory, and go on as soon as their key does. They take none of the 512 places, up to 4 MiB in a group, which is about 8,000 small timers. Only a key with over 256 due beyond that is still deferred, and is then retried at the pace of stuck timers. The other choice there was to stop every key's timers, as before the earlier fix.

**Test.** `DeferredTimersTest.thoseThatWaitForAPurgeAreNotStuckAndFireAsSoonAsItIsSwept` and `oneKeysBurstIsDeferredOnlyBeyondItsMemory`.
