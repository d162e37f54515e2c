# A whole TLS reply was flagged as cut

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** Python's HTTPS server sends no close_notify. Where it also sent no length, the outbox's outcomes lost their
`body`.

**Cause.** [An earlier fix](cut-tls-reply-is-kept-as-whole.md) flagged every such body.

**Fix.** A whole JSON object or list shows its own end, and is not flagged.

**Cost.** Other such bodies stay flagged, and an empty 402 of that kind is in doubt, since it may be the start of a page.

**Test.** `ReplyBodiesTest`.
