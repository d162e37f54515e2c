# A paid key is withdrawn after a rename

Status: open.

**Found by** a model that did not write the code, testing real processes from outside. A charge was paid, an equal one waited, and its destination was renamed. It showed `mayHaveActed: false`, and its cancellation read `withdrawn`.

**Cause.** [The question before a withdrawal](shared-key-is-withdrawn-though-paid.md) finds the key's row by the destination's host. A destination that is no longer declared has lost its host, so the question misses the row.

**Fix.** None has been tried. Holding every such withdrawal would also hold calls whose keys nobody shares, and those of purged keys. The question should go to the hosts that the destination last had. Meanwhile, declare it again as it was before its effects are cancelled or overdue.

**Test.** `SharedKeyTest.norIsOneWhoseDestinationWasRenamed` is expected to fail.
