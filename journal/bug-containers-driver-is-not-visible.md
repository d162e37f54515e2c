# `JdbcReceiver` needs to see the driver's classes

**Found by.** A model, testing from outside.

**How it showed.** With the driver in a class loader that the service cannot see, `open` throws `NoClassDefFoundError`. Before, it
worked.

**Cause.** [The fix for PgBouncer](bug-pgbouncer-turns-commit-into-rollback.md) uses the driver's `PGConnection`.

**Fix.** Kept as a break, with its upgrade step. JDBC has no other way to keep an action's statements unnamed, and to go on
without that could lose charges in silence.

**Cost.** Such a service must add the driver's module to its dependencies.
