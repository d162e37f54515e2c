# Narrow reads filled the heap

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing [the keeping of unknown fields](older-jar-drops-fields.md) from outside.

**How it showed.** With a heap of 1 GB, a query summed 60 MB of records through a class that had one field in eight. Its primary went silent and was deposed.

**Cause.** Each read copied its unknown fields, at about 25 times their stored size, and the run held them until it ended.

**Fix.** A read only notes that there are some. A write binds the record again to get them, [if it needs them](copies-fetch-unknown-fields.md). A query remembers no reads.

**Cost.** Other handlers [held the objects that they had read](../applications/command-holds-all-that-it-reads.md).

The query then still [started afresh for every few records](../applications/costly-run-restarts-for-each-record.md).

**Test.** `ReadMemoryTest`.
