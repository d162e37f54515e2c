# A compressed OAuth token was never read

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. After 24 tokens, no call had left.

**Cause.** The issuer's answer was parsed without being decoded.

**Fix.** It is decoded as a call's reply is.

**Test.** `ShapedCallsTest.aCompressedTokenIsRead`.
