# A crowd of TLS clients never got in

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** Of 3,500 clients that connected at once, five were answered in a minute.

**Cause.** A client gave a handshake up after 3 s and began another. The node ran handshakes in order of arrival, also for
connections that had closed, so once its queue was 3 s long all its work was wasted.

**Fix.** A client's calls still fail after 3 s, but it keeps a connection that the node has accepted for up to 30 s. The node
serves the newest task first, and drops a connection's tasks when it closes.

**Cost.** A node that vanishes within a handshake is tried again only after 30 s.

**Tried and failed.** The change at the node alone let 224 clients in, on three busy cores.

**Test.** `PoolTest.aHandshakeThatIsSlowFailsItsRequestsButIsNotStartedAgain` and `HandshakeQueueTest`.
