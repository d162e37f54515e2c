# Large replies ended a node whose spool was full

Status: fixed.

An outside check by a model found it. A node with a heap of 1 GB and 740 MiB of free disk ran out of memory while three providers sent replies of 1 MB slowly.

**Cause.** `ArrivingBodies` kept a body in memory, with no bound, once the spool refused it.

**Fix.** Such bodies share a sixteenth of the heap. One that does not fit is dropped and counts as a timeout, as the manual said. So a call that cannot be repeated may then become unknown.

**Test.** `ArrivingBodiesTest.thoseThatFitNeitherInMemoryNorInTheSpoolAreLostAndTheRestEndWhole`.
