# Another key's open call could carry a purged value past its erasure

Status: fixed.

**Found by** a model that read the eraser, and then wrote a test. It was not reproduced on real nodes.

**Cause.** The row of recent effects keeps whole tails, each with its block, so it also holds what other keys wrote in the same entry. The next checkpoint replaces it.
But one checkpoint can cover a value, its purge and the request for its erasure, as on a node that was stopped just then. If the delay has passed, the eraser starts at once.
It moves that row into RocksDB, compacts, and ends the erasure. The value then stays until some later compaction, which a large store may not make for a long time. The previous release has the same row and the same eraser.

**Fix.** A checkpoint whose entries ask for an erasure puts their open effects straight into pages. It pays for unpacking them; that cost was not measured.

**Test.** `OrphansTest.anothersOpenCallKeepsNoPurgedAnswerInTheCheckpointThatAsksForItsErasure`.
