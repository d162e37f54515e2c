# Narrow reads filled the heap

**Found by** a model, testing [the keeping of unknown fields](bug-older-jar-drops-fields.md) from outside.

**How it showed.** With a heap of 1 GB, a query summed 60 MB of records through a class that had one field in eight. Its primary went silent and was deposed.

**Cause.** Each read copied its unknown fields, at about 25 times their stored size, and the run held them until it ended.

**Fix.** A read only notes that there are some. A write binds the record again to get them, and of the records that it copies from, it holds one's at a time. A query remembers no reads.

**Cost.** A write that copies objects from several records binds each again. Any other handler still holds the objects that it has read until it ends, and those count only as their stored bytes.

**What is left.** The primary now stays, but on three busy cores that query still held up another key of its group for about 5 s, and so did one through the full class. Build e92b62ad held it up
for 0.6 s. The handler now starts afresh 25 to 31 times in 6 s, and binds its records again each time, where that build ran it one to three times. Why it restarts more often is not known.

**Test.** `ReadMemoryTest`.
