# A deep input stranded a timer and a message

Status: fixed.

**Found by** a model, testing from outside.

An event of 40 levels was passed on, and never ran.

**Cause.** Their inputs were read with a client's limit of 32 levels.

**Fix.** Jars and workers read them to a record's depth.

**Test.** `CarriedValuesTest.aValueMayBeAsDeepAsAnEvent`.
