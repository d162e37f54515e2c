# TLS close_notify was ignored

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** Behind stunnel, a 201 whose body ended with the connection became unknown, and so did a call that was written
after the close.

**Cause.** Netty leaves the socket open after close_notify, and the server waited for the client's.

**Fix.** The client closes the connection when close_notify comes, over both protocols.

**Cost.** None.

**Test.** `TlsTest.aResponseWithNoLengthIsWholeOnlyIfCloseNotifyEndsIt`.
