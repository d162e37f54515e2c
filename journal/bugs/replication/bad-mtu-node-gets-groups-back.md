# A node with a wrong MTU was deposed before it could blame itself

Status: fixed.

**Found by** a model, testing from outside. It came with the fix that reports a new connection to the failure detector.

**How it showed.** One node's packets of over 1,400 bytes were lost. It was given a group about every 3 s, and commands stalled for 2 to 4 s each time.

**Cause.** Its stuck data connection timed out after 2 s, and it dialled again. Its peers counted it as down for that, and changed view. It needs 6 s in one
view to notice that its entries do not arrive, so it looked healthy and idle.

**Fix.** A replaced data connection only makes the node's frames wait for its next heartbeat. The node stays up.

**Cost.** None.

**Test.** `BadLinkScriptsTest.suchANodeFindsOutThoughItKeepsDiallingAnew`.
