# A TLS reply that was cut short was kept as whole

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** A provider died within a body that had no length. The outcome held `charged=199` for `charged=19990`,
unflagged.

**Cause.** Any end of the connection ended such a body.

**Fix.** Over TLS, such a body is flagged as truncated unless close_notify came.

**Cost.** A server that sends neither a length nor close_notify has all its bodies flagged. They are still delivered in full.

**Test.** `TlsTest.aResponseWithNoLengthIsWholeOnlyIfCloseNotifyEndsIt`.
