# A receiver reported a commit that its standby lacked

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** A charge's commit waited for a synchronous standby that was away, and the database was restarted. Semel's
repeat got `duplicate`, and the charge was gone once the standby was promoted.

**Cause.** PostgreSQL shows such a commit after a restart, and promises only not to acknowledge it. `duplicate`, `taken` and
`fence` were answered from transactions that wrote nothing, and so waited for nothing. A commit whose wait was cancelled also
passed for a success, since PostgreSQL only warns of that.

**Fix.** Every answer that reports stored state first takes a key-share lock on its group's fence row, which writes to the
database's log, and commits. A warning from that `COMMIT` fails the call.

**Cost.** One synced commit for each repeat, page and lease renewal. While the standby is away, the receiver answers none of them.

**Test.** `JdbcStandbyTest`.
