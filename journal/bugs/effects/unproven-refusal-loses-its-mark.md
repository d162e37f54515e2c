# A declined call was decided again at another address

Status: fixed.

**Found by.** Seed 33 of the simulator, once a change to the archive had moved it. A model traced it.

**How it showed.** After every member had restarted, a keyed call was declined. The next primary had another address for the destination, and the call succeeded there.

**Cause.** A refusal that is [not believed after such a restart](refusal-is-believed-after-a-full-restart.md) counted as an attempt that did nothing. So the mark was lifted, with its address and the key's age.

**Fix.** The mark stays. The effect becomes unknown if its key may mean nothing by the release. From level 12 [no call follows the release](../../decisions/effects/held-refusals.md).

**Test.** `FullRestartTest.aRefusedCallThatAwaitsTheReleaseIsNotSentAgainOnceItsKeyIsForgotten`.
