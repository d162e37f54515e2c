# A restored cluster sent new effects past an alarm

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** A fenced receiver had come up on an empty store. After a restore and its release, the status said `halted`, yet new bookings went into that store and read as succeeded.

**Cause.** The alarm and the store's identity stayed with the destination's retired number. Its new number trusted the first store that it met.

**Fix.** The new number inherits the store's identity. After any restore, a release leaves it held until the receiver has confirmed every retired number, and none is halted.

**Test.** `RestoreWitnessesTest.aReceiverThatHasLostItsStoreGetsNoNewEffect`.
