# A command that read many records halted its primary

Status: fixed.

**Found by** a model, reading the code, and then shown on real nodes.

**How it showed.** With a heap of 1 GB, a command counted the small maps in 100 records of 0.48 MB, and kept none. The primary ran out of heap. A run may read 102 MiB there.

**Cause.** To keep unknown fields, a command or outcome held every object that it had bound until it ended. They took about 20 times their stored size, which was all that was counted.

**Fix.** A run holds the objects of only a sixteenth of the bytes that it may read. Of later records it notes the classes, and the names of those that are partly known.

**Cost.** A run that reads more than that gets 413 if it writes back one of those names, or puts one of those classes into another record with unknown fields. With no unknown field, nothing changes.

**Not tried.** Weak references would refuse nothing, but take more room than small objects do, and which object continues which would depend on the collector.

**Test.** `HeldReadsTest`.
