# Commands said "no such path" during an upgrade

Status: fixed.

**Found by** a model.

**Cause.** A primary of an earlier release lacks the newer routes. `OperatorClient` explained that answer, but `GroupRequests` read refusals by itself. It also took that 404 for a missing effect or destination, which some commands leave unreported.

**Fix.** Both use `OperatorClient.detail`, and a missing route is a failure that says to upgrade. It is known by its text, since earlier releases give it no code of its own.

**Test.** `GroupRequestsTest`.
