# A receiver could not restart with the heap that it ran with

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** A service with 64 MB of heap and a journal of 59 MB ran out of memory at its start, though every effect was
closed.

**Cause.** `JournalFiles` read every file whole, and kept them all until the replay.

**Fix.** The files are checked a batch at a time when they are opened, and read again in the same way for the replay.

**Cost.** The journal is read twice at a start.

**Test.** `FileJournalTest.aJournalLargerThanTheHeapOpens`.
