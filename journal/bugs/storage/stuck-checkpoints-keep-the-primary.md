# A primary whose checkpoints were stuck refused commands and kept its groups

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** In the simulator, one node's store took no checkpoint while its log was quick. Its group got 429 for as long as that lasted, beside
four healthy members.

**Cause.** A node refuses commands when too much log awaits a checkpoint, but that was no reason to hand over.

**Fix.** A node that has been in that state for 3 s gives up its groups, if most of its peers have room.

**Cost.** Such a node leads nothing until it has caught up and cooled down, which is 15 s more.

**Test.** `FullDiskScriptsTest.aPrimaryWhoseCheckpointsAreStuckHandsOver`.
