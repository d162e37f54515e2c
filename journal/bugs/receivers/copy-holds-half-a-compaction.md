# A copy of a receiver's journal could hold half a compaction, and open

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** In a test, a journal with over 256 MiB of open effects lost its oldest file, as a copy does that a later compaction overtakes. It opened, without the
effects of that file. It was not shown on real processes.

**Cause.** A compaction writes the store's identity last, so a journal that has it passes for whole. But a large compaction went on into a second file, which then had the identity by itself.

**Fix.** A compaction stays in one file. A copy that lists the files and then copies each is thus whole up to some batch, or is refused: all but the newest listed file are complete,
a gap in the numbers is refused, and the files that are left have an identity only beside all the state.

**Cost.** A file may pass 256 MiB. A copy on top of an older one can keep a file that was cut short, so the manual asks for an empty folder.

**Test.** `FileJournalTest.soIsOneThatHasLostTheStartOfALargeCompaction`.
