# A paid key is withdrawn after a rename

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. A charge was paid, an equal one waited, and its destination was renamed. It showed `mayHaveActed: false`, and its cancellation read `withdrawn`.

**Cause.** [The question before a withdrawal](shared-key-is-withdrawn-though-paid.md) finds the key's row by the destination's host. A destination that is no longer declared has lost its host, so the question misses the row.

**Fix.** An effect logs its destination's host [as of its emission](../../decisions/effects/keys-as-of-emission.md), and always asks there too. That also covers a destination whose URL moves to another host, where a waiting call would have acted again.

**Test.** `SharedKeyAddressTest.norIsOneWhoseDestinationWasRenamed` and `aWaitingEffectKnowsWhatWasDoneAtItsFormerHost`.
