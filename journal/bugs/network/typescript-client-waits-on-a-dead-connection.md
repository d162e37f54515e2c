# The TypeScript client spent a whole deadline on a dead connection

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** After a firewall had forgotten an idle connection, calls to a healthy cluster failed after one attempt.

**Cause.** A connection was pinged only once a call on it had been given up.

**Fix.** It is pinged while a call is overdue, and replaced after 3 s of silence. Any answer's bytes break that silence, since a busy connection's ping may wait behind its requests.

**Test.** "a connection that a firewall has forgotten is replaced within the call", in `routing.test.ts`.
