# The example receiver acted on half a call

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** A relay was stopped in the middle of a call. The receiver acted on the bytes that had come, and the repeat got
`different-body`.

**Cause.** Python's server gives a short body, or a short head, when the connection ends, and the example did not check the
length.

**Fix.** The example needs `content-length` and that many bytes, and otherwise answers 400 and closes the connection.

**Cost.** A proxy in front of the example must pass `content-length` on.

**Test.** `OutboxExampleTest.theReceiverTakesNoCallThatWasCutShort` cuts a call at every byte.
