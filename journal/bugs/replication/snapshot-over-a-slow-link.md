# A snapshot over a slow link never ended

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** Over 40 Mbit/s, a node had none of 8 groups after 120 s. The link had carried 596 MB for 120 MB of data.

**Cause.** The receiver asked again every 500 ms, and each request got the whole chunk. The copies filled the link, a chunk then took over 4 s, and
the transfer began again. `GetEntries` and `GetCommitted` were repeated every 50 ms, with answers of 256 KiB.

**Fix.** All three go by one `ResendTimer`, which waits twice as long as the last answer took and doubles that with each repeat. Chunks start at 64
KiB and grow only while they arrive within 500 ms. A receiver waits four times as long as its slowest recent chunk before it gives up on a node that
is up.

**Tried and failed.** The timer alone. At 12 s a chunk, the repeats of each transfer's first chunk still filled the link.

**Cost.** Four more round trips for each transfer. After heavy loss, the next lost answer is repeated later.

**Test.** `BadLinkScriptsTest.aSnapshotOverASlowLinkTakesLittleLongerThanItsBytesNeed`, `ResendTimerTest` and `SlowAnswersTest`.
