# Replacing credentials by rolling restarts

Status: in force.

A node accepted one token of each kind, and nodes call each other with the operator's token. So a leaked token could be retired only by restarting all nodes together.

| Option | |
|---|---|
| Watch the files, and reload | [Built later](../../bugs/cluster/leaked-token-needs-restarts.md) for tokens alone. TLS contexts are made once, in four places. |
| **Accept every token in the file, and show the first** | Chosen. It needs no more code than one token did. Netty already trusted every authority in `ca.pem`. |

The price is three rolling restarts for an authority. `SecurityTest` replaces the authority, every certificate and every token in that way under traffic, and then sees the old ones refused.

## As built in 2.0.0

Nodes read token files every second. One that is missing, empty or malformed adds no token, and after five seconds withdraws those that it no longer holds. A node that lacks `monitor.token` or `feed.token` accepts only the others. `node.token` is a digest of `operator.token`, and a node that has the latter uses it instead. A node remembers the tokens that were taken out of its `operator.token`, and does not start with only a `node.token` that admits one. It sets its data folder's mode to 0700 if every user could enter it.
