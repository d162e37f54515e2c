# A quiet session hid a commit that the standby lacked

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** With `client_min_messages = error`, a commit whose wait for the standby was cancelled passed for a success. The
charge was gone after a promotion.

**Cause.** PostgreSQL's only sign of that is a warning, which the session had switched off.

**Fix.** The receiver sets `client_min_messages` for its commit alone.

**Cost.** None.

**Test.** `JdbcStandbyTest`, whose sessions are quiet.
