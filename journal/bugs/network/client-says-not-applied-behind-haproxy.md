# The Java client said that a committed command was not applied

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** With `Call.at` a stock HAProxy, a node was killed after a command had committed. `maybeApplied()` was false.

**Cause.** The same as in [the refused stream](stream-refused-after-forwarding.md): `REFUSED_STREAM` counted as proof.

**Fix.** The same change, since both use one HTTP client.

**Cost.** A refused stream now gives `maybeApplied()` as true.

**Test.** `Http2WireTest.aStreamThatIsResetIsInDoubtEvenIfItWasRefused`.
