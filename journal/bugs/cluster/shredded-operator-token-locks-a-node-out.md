# A shredded operator's token locked a node out

Status: fixed.

**Found by** a model that tested from outside.

`operator.token` was shredded on a node, and deleted 8 s later. The node then refused its own `node.token`, and did not restart. No release had this.

**Cause.** A file that stayed malformed recorded its tokens as withdrawn for ever.

**Fix.** Only a well-formed file does that. A bad one still admits nobody after five seconds, until it is mended or deleted. To end the operator's token for good, `node.token` must be replaced too, as the manual says.

**Test.** `TokensTest.anOperatorsTokenThatIsShreddedMakesWayForItsDigest`.
