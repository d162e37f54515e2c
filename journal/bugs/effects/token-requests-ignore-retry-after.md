# Requests for a token ignored `Retry-After`

Status: fixed.

**Found by** a model that read other projects' bug reports. Told to wait 40 s, a node asked eight more times within them, and then every 30 s. An issuer that counts refused requests never gave a token.

**Fix.** The pause is the longer of the back-off and the issuer's wait, which is read and bounded as a call's is. The wait is one node's, and a restart forgets it.

**Test.** `ShapedCallsTest`.
