# The loss of a checkpoint's list of parts went unmended

Status: fixed.

**Found by** a model that tried to break [the audit](lost-checkpoint-part-goes-unnoticed.md).

**How it showed.** 40 s after the latest checkpoint's own object was deleted, calls went on, and a restore was refused.

**Cause.** The audit took whatever checkpoint it found for the latest.

**Fix.** It compares that one's number with the manifest's, and with the last that the node has heard of.

**Test.** `ArchiveUpkeepScriptsTest.aLostListOfTheLatestCheckpointsPartsIsUploadedAgain`.
