# A POST that was never sent stopped the retry of an equal one

Status: fixed.

**Found by** a model that read the code, and then shown in a test. The provider ignores their chosen key. The first got 429, and both became unknown though neither had acted.

**Cause.** The second became a holder of the key before it found that it must not be sent.

**Fix.** Such a POST takes the key only if no other holds it. The second is still unknown, and the first is retried.

**Test.** `SharedKeyTest.aPostThatIsHeldDoesNotStopTheFirstsRetry`.
