# Between a move and its `nodes add`, nodes answer 503 while every check passes

Status: open.

Open. Only `semel status` is fixed.

**Found by** a model, testing from outside.

**How it shows.** Nodes restart at new addresses, as the manual says, and take groups. Until `semel nodes add` has named each, the others answer 503 for those groups. `semel status`, `/readyz` and `/healthz` all passed meanwhile. Nothing is lost.

**Cause.** Replication accepts a peer at the address in the cluster file, but requests are forwarded to the map's.

**Done.** `semel status` exits with 3, and gives the one command that ends it. `--wait` and `/readyz` still pass, since a rolling move waits for them before it can change the map.

**Not tried.** Forwarding by the cluster file. A node that stays may not have the new file, and one with a stale file would forward to the wrong place for good. Nodes would have to tell each other their HTTP addresses.

**Test.** `NewAddressTest.statusShowsItUntilTheMapHasTheAddress`, and `aNodeThatStayedForwardsToIt`, which is expected to fail.
