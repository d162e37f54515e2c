# A waiting effect outlasts another's claim to its key

Status: open.

**Found by** a model, reading its own fix of [a shared key's age](shared-key-is-retried-past-its-lifetime.md).

**Cause.** A key's row ends two to three lifetimes after its last attempt. An effect that has waited that long, as in a pause, finds no row, is sent, and acts a second time.

**Fixed where the other effect came first.** An effect that cannot be sent at once reads the row when it is emitted. Whenever it hears that the key is shared, it logs when the key expires, and from then on it becomes unknown.

**What is left.** The effect never hears of the other if that overtakes it, or if a fail-over loses the read. It must then make no attempt for two lifetimes. Making every effect unknown that has waited so long would leave a whole backlog to an operator. A row that lasts until its waiting effects close would fix it, for another commit on each call.

**Test.** `SharedKeyTest.anEffectThatWaitsUntilTheOthersClaimHasEndedIsNotSent`. `norIsOneThatTheOtherHasOvertaken` is expected to fail.
