# A node without tokens served its records under any name

Status: fixed.

Fixed. **Found by** a model, testing from outside, with no browser.

**How it showed.** A query with another site's name in `Host` was answered. A page whose name is pointed at 127.0.0.1 could read a developer's cluster that way.

**Fix.** Such a node answers only for addresses, names with no dot, `localhost`, the nodes' names and `host-names`. Names with no dot keep nginx's upstreams and containers' names working.
Health checks need no token, so they are answered under any name. Browsers speak no HTTP/2 without TLS, so only HTTP/1.1 is checked, and a node with tokens checks nothing.

**Test.** `RouterTest`.
