# A decayed checkpoint was never replaced

Status: fixed.

**Found by** an outside check by a model, on real nodes.

**How it showed.** One bit flipped in the object that describes a group's latest checkpoint. No checkpoint was taken in 15 intervals, and after the cluster's loss the take-over was refused.

**Cause.** Each upload reads the latest checkpoint first, and that threw. So did the audit that replaces lost objects.

**Fix.** The audit takes such an object back, as a node does a stream's damaged end. It notes a loss up to the archive's end, puts the checkpoint on record in a manifest, reads it once more, and deletes it. It is then a lost checkpoint, whose number the next upload takes. If none is left before it, that upload now takes the first number that the manifest keeps, and not 1.

Leaving the object and numbering past it would need a case in each of its readers. Deleting on the strength of a read is safe only because [a page no longer reads as damage](gateways-200-passes-for-the-buckets.md).

**Test.** `ArchiveUpkeepScriptsTest.aDamagedListOfTheLatestCheckpointsPartsIsUploadedAgain`, and `OverlappingPruningTest.theUploadAfterADamagedCheckpointTakesItsNumberThoughAllBeforeItHaveExpired`.
