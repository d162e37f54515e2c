# PgBouncer turned a commit into a rollback

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** With a plain JDBC URL, a pool and PgBouncer 1.18 in transaction mode, `JdbcReceiver` answered `accepted` for a
few charges in a thousand that were not in the database.

**Cause.** The driver sends `commit()` and `rollback()` as named statements, numbered for each connection. PgBouncer gives each
transaction any session, where `S_2` may be another client's `ROLLBACK`. The action's own prepared statements were open to the
same mix-up.

**Fix.** `JdbcTransaction` sets the driver's prepare threshold to 0 while it has the connection, and sends `COMMIT` and `ROLLBACK`
as text. The threshold alone is not enough: the driver goes on using a name that the service's own `commit()` has already given.

**Cost.** PostgreSQL parses and plans each of the receiver's and the action's statements every time. The library now needs
PostgreSQL's own driver.

**Test.** `JdbcPoolTest.noStatementIsKnownToTheSessionByAName` and `theNameThatTheServicesOwnCommitGotIsNotUsed`.
