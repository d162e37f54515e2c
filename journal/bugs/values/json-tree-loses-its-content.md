# A jar's JsonNode was stored without its content

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A record and a provider got `{"empty":false,"object":true,…}` for a tree of `{"cents":1999}`. The test kit kept the content.

**Cause.** A jar has its own copy of Jackson, whose classes the node's copy took for beans.

**Fix.** Writing or reading a tree, or any class that serialises itself for Jackson, throws. The classes are told by name, so the test kit refuses
them too, as it does those of Jackson 3 or of a relocated copy. A field of such a type that is null still binds. A test may still use trees for its
own inputs and for replies.

**Cost.** Content that was lost stays lost.

**Test.** `AnnotationsTest.aTreeIsRefusedButAFieldForOneMayStayNull`.
