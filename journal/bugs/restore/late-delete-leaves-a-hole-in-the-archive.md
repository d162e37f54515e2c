# A delete that arrived late removed a confirmed segment

Status: fixed.

**Found by** a model, testing from outside with a faulty gateway before a bucket.

**How it showed.** After two bare 404s a node took back its newest segment. The gateway answered the delete with 504, and passed it on 2 s later. The archive counted as complete, and could not be restored.

**Cause.** The node had stored other entries under the same name by then. Checkpoints were taken back and numbered again in the same way.

**Fix.** A name is never used again once its deletion was asked for. A node begins a new stream before it deletes a segment. A checkpoint's parts are listed before it is stored, and it is never taken back. See [the decision](../../decisions/restore/mending-the-archive.md).

**Test.** `ArchiveUpkeepScriptsTest.aDeleteThatArrivesLateRemovesNothingThatWasConfirmed`.
