# The built-in outbox could not delete on a full disk

Status: fixed.

**Found by.** A model that tested from outside.

**How it showed.** With the disk filled to its reserve, `transact` got 429 for a deletion and for a purge, so nothing could make room.

**Cause.** A command that declares a destination was refused before it ran, and `transact` declares all that it is allowed.

**Fix.** On a full disk every command runs, and is judged by what it decides. One that emits anything is still refused.

**Cost.** Refusing an order on a full disk now takes a run of its handler.

**Test.** `DrainingTest.aCommandThatMayCallStillDeletesAndPurgesOnAFullDisk`.
