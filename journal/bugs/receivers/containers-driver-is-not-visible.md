# `JdbcReceiver` needed to see the driver's classes

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** With the driver in a class loader that the service cannot see, `open` threw `NoClassDefFoundError`. Before, it
worked.

**Cause.** [The fix for PgBouncer](pgbouncer-turns-commit-into-rollback.md) was compiled against the driver's `PGConnection`.

**Fix.** Neither JDBC nor SQL can keep an action's statements unnamed, so the driver's setting is still used, but by reflection. The driver's class
loader is that of an array that the connection makes.

**Cost.** Two reflective calls as a connection is taken, and two as it is given back. A wrapper that hides arrays too still needs the driver to be visible,
and `open` refuses any other driver.

**Test.** `JdbcPoolTest.theLibraryNeedNotSeeTheDriversClasses`.
