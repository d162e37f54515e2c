# Released refusals circled through the store while memory was full

Status: fixed.

**Found by** seed 21008641 on `e35e28dd`. No release has had it, since held refusals are new at level 12.

**How it showed.** After a restart of every member and a release, six declined calls stayed open for good. The destination showed no hold and made no call, and its group logged 28 entries a second.

**Cause.** Only `Scheduler.resumeDue` decided what becomes of an effect that is due: it is refused, made unknown, withdrawn, held or sent. An effect that was read from the store went straight to the queue for calls, which only turned it back.
With memory full it left memory again before its turn there, which never came while others were due in the store.

**Fix.** An effect that is read because it is due gets the same decision at once. That also covers a recalled repeat, which took the same way round, and a withdrawal.

**Wrong guess.** That a small window was enough to show it. None of 48 mixes of window, backlog and moment of release did. The memory budget has to be spent.

**Test.** `HeldRefusalsTest.soItDoesWhileMemoryIsFull`, which failed before the change.
