# The HTTP/2 server took any header name

Status: fixed.

**Found by.** A model, reading the code.

**How it showed.** Names with capitals, spaces or colons reached the router.

**Cause.** Only values were checked.

**Fix.** A request with a name that RFC 9113 forbids is reset. The rate of stream resets needs no limit of its own: a reset
request counts against the memory budget until its handler answers, and reads take turns.

**Cost.** None.

**Test.** `Http2WireTest.aHeaderNameThatHttp2ForbidsFailsItsRequest`; for resets,
`ServerBudgetTest.aResetRequestCountsUntilItsHandlerAnswers`.
