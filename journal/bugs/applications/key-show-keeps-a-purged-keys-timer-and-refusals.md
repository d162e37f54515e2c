# `semel key show` kept a purged key's timers and refusals for a while

Status: fixed.

**Found by.** A model that tested from outside.

**How it showed.** For 1.2 s after a purge's answer, the key's timer, a refused call's path and a refused message's input were still listed.

**Cause.** Only the list of records asked for the key's purge. The others showed the rows until the sweep and the pass had changed them.

**Fix.** The lists of timers, calls and messages ask too, and show a row as it will be. Counts of timers still fall only with the sweep.

**Test.** `OrphansTest.anOperatorSeesNoPurgedTimerOrRefusalBeforeTheSweep`.
