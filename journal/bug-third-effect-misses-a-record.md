# A record expires under the third of a chain of overlapping effects

Open.

**Found by** a model, while fixing [the case of two effects](bug-record-expires-under-an-open-effect.md).

**How it showed.** A key had an effect with a handler open throughout: three in turn, each begun before the last had closed. The first two handlers found
a record that was past its lifetime, and the third did not. Earlier manuals promised that a record stays while its key has such an effect.

**Cause.** The expiry watermark waits for the effects that were open when it took its goal, and for no later ones.

**Tried and failed.** Waiting for every later effect of the key keeps all records of a busy key for ever. A node cannot know which records a handler will
read, so it cannot keep only those. It does keep the ones that the effect's command read.

**Test.** `ExpiryTest.soItIsForAThirdThatBeganWhileTheSecondWasOpen`, which is expected to fail.
