# A gzip body whose checksum failed passed as whole

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** One wrong byte turned 1999 into 1099, and the outcome was not flagged.

**Cause.** [An earlier fix](whole-tls-reply-loses-its-body.md) cleared the flag of any whole JSON, whatever had set it.

**Fix.** Only the flag that the connection's end set can be cleared, and not one from decoding.

**Cost.** None.

**Test.** `ReplyBodiesTest.wholeJsonWhoseChecksumFailsStaysFlagged`.
