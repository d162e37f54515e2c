# The retry of a dropped command got 422

Status: fixed.

**Found by.** A model, testing real processes from outside.

**How it showed.** A command ran, its key was purged, and the cluster was restored to before both. The same bytes then got 422 `key-reused`, which invites a client to take a new key and pay again.

**Cause.** The restore read the purge's blanked copy of the answer as a command, and its empty fingerprint replaced the real one. That matched no request.

**Fix.** An empty fingerprint matches every request, so such a retry gets 409. That also mends the records which earlier restores wrote. Skipping the blanked copies would not have, and would let a command run again if only its copy is in the archive.

**Test.** `AnswerKindsTest.aRestoreToBeforeAPurgeRefusesTheRetriesAsDropped`.
