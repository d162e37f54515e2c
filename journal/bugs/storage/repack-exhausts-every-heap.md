# Repacking a file of long names exhausted every heap

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** Records with long, compressible names shared a file with a record that was rewritten often. All nodes ran out of heap at the same block, and
again at each start.

**Cause.** `Repacker` kept each distinct key of the file, unpacked. A file is bounded only by its compressed size and by a count.

**Fix.** It keeps each key's SHA-256. The files that it writes are the same as before, so replicas of both releases still agree. The checkpoint's sort had a
like fault: it recursed once for each name that extended the last. It is now the library's sort.

**Cost.** One hash for each version in a file that is repacked. Sorting permanent rows takes about three times as long.

**Test.** `RepackerTest`, in a process with a small heap, and `LargeRowsTest.namesThatEachExtendTheLastAreStoredOnASmallStack`.
