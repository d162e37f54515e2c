# A trigger's warning failed every first call

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** A deferred trigger raised a warning. Each effect committed and then got an error, so Semel slowed its calls to
a trickle.

**Cause.** [An earlier fix](duplicate-before-the-standby-has-it.md) took any warning from `COMMIT` for a cancelled wait. The
two have the same code, and their texts are translated.

**Fix.** After a warning, the receiver commits a second transaction that fires no trigger and waits for the standby. Only a
warning from that one fails the call.

**Cost.** One more commit for an effect that warns.

**Test.** `JdbcPoolTest.aTriggersWarningAtTheCommitFailsNoCall`.
