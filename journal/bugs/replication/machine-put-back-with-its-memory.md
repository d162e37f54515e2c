# A machine that was put back with its memory was never found out

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** A node was reverted with its disk and its memory, beside two peers that had seen its later writes. A read gave version 21 after 41
had been acknowledged.

**Cause.** Any offset of the present boot counted as held, and peers took any frame of a boot that they had admitted.

**Fix.** A node compares a peer's memory of its present boot with its log's durable offset. A peer that has lost touch with a node, or has restarted,
takes no frame whose offset is below the last that it saw.

**Tried and failed.** Those two checks alone. An idle node writes a checkpoint record every few seconds, so after 50 s alone its log had grown past
the remembered offset. A node with no majority and no new commit now writes no checkpoints.

**What came after.** This check goes by offsets, so [a machine that writes more than it lost](put-back-machine-outruns-its-loss.md) needed another.

**Cost.** Frames that were under way when a node was taken for down are dropped, and sent again.

**Test.** `OldDiskScriptsTest.aMachineThatIsPutBackWithItsMemoryIsFoundOut` and `RollbackDetectorTest`. The fix was not run on real processes: that
needs CRIU 4.2, and Debian has 3.17.
