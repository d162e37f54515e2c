# A waiting effect outlasts another's claim to its key

Status: fixed.

**Found by** a model, reading its own fix of [a shared key's age](shared-key-is-retried-past-its-lifetime.md).

**Cause.** A key's row ends two to three lifetimes after its last attempt. An effect that has waited that long, as in a pause, finds no row, is sent, and acts a second time.

**What failed.** A waiting effect read the row when it was emitted, and logged what it heard. It never heard of an effect that overtook it.

**Fix.** The row is kept for 14 days after its claims end, and an effect is judged [as of its emission](../../decisions/effects/keys-as-of-emission.md). One that has waited even longer becomes unknown.

**Test.** `SharedKeyAgeTest.norIsOneThatTheOtherHasOvertaken` and the three after it, and the simulator's `SharedKeysRun`.
