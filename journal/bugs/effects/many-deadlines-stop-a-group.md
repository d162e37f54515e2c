# Many deadlines in a backlog stopped a group

Status: fixed.

**Found by.** A model, testing real processes from outside.

**How it showed.** 72,000 of 108,000 calls on disk passed one deadline, with heaps of 300 MB. A store thread stayed busy, and every command got 429 for over 20 s.

**Cause.** The first guess was that each split of pages started again from the first page. That costs little. The work came from the order: deadlines of one time sort by a varint of their sequence, so the calls are cancelled 128 apart, one in each page. A checkpoint whose pages did not fit its memory took half as many entries, and tried again. So each effect rewrote a whole page several times, after several attempts that were thrown away. Cancellations in any scattered order did the same.

**Fix.** Such a checkpoint splits the pages instead, into at least eight parts, so later entries find small ones. Sorting the deadlines otherwise would have needed a new format, and left other orders as they were. The rest of a backlog that has been split compresses less well. A drain in order shares few pages, and splits none.

**Test.** `PageRewriteTest.closesInAScatteredOrderDoNotRewriteAWholePageEach`: closing 2 MB of effects writes 7 MB, where it wrote 50 MB.
