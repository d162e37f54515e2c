# A bad block hid the end of a receiver's journal

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** The last 4 KiB of a `FileJournal` read as zeros. It opened, and took 29 of 100 effects a second time.

**Cause.** Damage was told from a torn write only by a later header, and one block holds dozens of batches. A missing last file
went unnoticed too.

**Fix.** A file of its own, `synced`, says how far the journal is synced. It is synced after each batch and before any reply. A
journal that does not reach that point refuses to open, which now covers the last batch too.

**Cost.** A second sync for each batch.

**Test.** `FileJournalTest.aSyncedEndThatReadsAsZerosOrIsCutOffIsRefused` and `aJournalThatHasLostItsLastFileIsRefused`.
