# A crowd of TLS clients never got in

**Found by.** A model, testing from outside.

**How it showed.** Of 3,500 clients that connected at once, five were answered in a minute.

**Cause.** Handshakes ran in order of arrival, also for connections that had closed. Once the queue was longer than the clients' 3
s of patience, all its work was wasted.

**Fix.** The newest task goes first, and a connection's tasks are dropped when it closes.

**Cost.** In an overload the earliest clients must connect again.

**Test.** `HandshakeQueueTest`.
