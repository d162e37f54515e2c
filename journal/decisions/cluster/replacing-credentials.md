# Replacing credentials by rolling restarts

Status: in force.

A node accepted one token of each kind, and nodes call each other with the operator's token. So a leaked token could be retired only by restarting all nodes together.

| Option | |
|---|---|
| Watch the files, and reload | [Built later](../../bugs/cluster/leaked-token-needs-restarts.md) for tokens alone. TLS contexts are made once, in four places. |
| **Accept every token in the file, and show the first** | Chosen. It needs no more code than one token did. Netty already trusted every authority in `ca.pem`. |

The price is three rolling restarts for an authority. `SecurityTest` replaces the authority, every certificate and every token in that way under traffic, and then sees the old ones refused.
