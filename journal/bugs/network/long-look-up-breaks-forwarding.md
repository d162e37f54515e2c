# A long look-up broke other clients' commands

Status: fixed.

An outside check by a model found it. A look-up of a key of 30,000 `!` got 503 after 3 s, and other commands through that node got 503 with `"applied":"maybe"` meanwhile.

**Cause.** The key was escaped again for its parts, to 90 KB. The primary ends an HTTP/2 connection at such a head, and that connection carried all that the node forwarded.

**Fix.** The router refuses a name of over 1,024 characters with 400. `Parts` refuses with 413 a part whose target is over the limit of a request line.

**Test.** `RouteFloodTest`, which expects 400 for that key.
