# Stream resets and unfinished heads cost a client nothing

Status: fixed.

**Found by** a model, reading the code and the journal.

**How it showed.** In tests, a client opened and reset a million HTTP/2 streams on one connection, and another held an unfinished head that was larger than the server's whole budget.

**Cause.** A request was charged only once its head was whole, and nothing counted resets.

**Fix.** An unfinished head of over 4 KiB is charged to its connection. If it finds no room, or stalls while memory is short, the connection is reset, unless the handler has one of its requests. Over HTTP/2 that covers a block which awaits its continuation; the one frame of up to 16 KiB that is arriving is part of a connection's own buffers. A connection that resets over 4,096 streams in a second gets `GOAWAY`, and its other requests are still answered, since an honest client does that when many calls time out together.

**Test.** `ServerBudgetTest.aLargeUnfinishedHeadNeedsRoomToo` and `aClientThatOnlyResetsItsStreamsLosesItsConnection`.
