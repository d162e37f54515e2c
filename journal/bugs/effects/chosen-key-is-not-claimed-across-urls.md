# A chosen key was not claimed across a destination's URLs

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. With two `urls`, one refund was made twice, and a payout got the answer of another.

**Cause.** Each group claimed the key only for the host of its own URL.

**Fix.** It is claimed for every host of the destination, in one order. A claim under the destination's name would have missed stored claims, and other destinations at those hosts. Each host costs a commit.

**Test.** `SharedKeyAddressTest.itIsNotSentToAnotherOfTheDestinationsUrls`.
