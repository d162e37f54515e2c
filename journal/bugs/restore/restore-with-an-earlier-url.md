# A card is charged at two providers if a backup is restored with its own cluster file

Status: fixed.

Fixed by [restoring into a new history](../../decisions/restore/restoring-into-a-new-history.md). An address is archived before any call goes there. After a restore from an incomplete archive, `release` has the operator confirm the addresses.
The test is `NewHistoryTest.anEffectIsNotSentToAnEarlierAddressAfterItWentToALaterOne`. The rest of this page describes `semel recover`.

**Found by.** A model, reading the code.

**How it shows.** A keyed effect waits unsent in a backup. The `url` changes, and the new provider takes the effect. The backup is restored
with the earlier `url`, and the effect is repeated there, where its key is new.

**Cause.** The log and the cluster file both name the earlier address, so nothing that was restored knows of the later one.

**Why it is open.** The restored nodes hold exactly what they would hold if the `url` had never changed, and there the effect must be repeated under its key.
The only safe rule would make every open keyed effect unknown after every restore. With the latest cluster file the effect is unknown.

**Test.** `LostHistoryTest.anEffectIsNotSentToTheBackupsAddressAfterItWentToALaterOne`, expected to fail.
