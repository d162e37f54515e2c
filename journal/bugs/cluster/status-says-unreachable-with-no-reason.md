# `semel status` said "unreachable" and gave no reason

Status: fixed.

**Found by** a model, following the manual as a new user.

**How it showed.** With the example's receiver stopped and one command sent, the status printed `shop  unreachable:` and nothing after it.

**Cause.** It printed the last error of the first group. All of a node's groups find an address unreachable, but only one that has made a call has an error.

**Fix.** It prints the error of a group that has one. It costs nothing.

**Test.** `DestinationTextTest`.
