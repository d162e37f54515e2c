# Large pending outcomes that fail slowly stop their destination's calls

Open.

**Found by** a model, testing from outside.

**How it showed.** A handler threw after 10 ms, on answers of 30 KB, with a heap of 768 MB. Calls stopped at 2,807 of 6,400, and then went at about two a second. Most attempts to `discard` got 409.

**Cause.** [Due retries wait in a queue of their own](bug-slow-failing-outcomes-stop-calls.md), which only the memory budget bounds. They cannot be spilled or discarded there, and no call starts without room.

**Not tried,** for lack of time: keeping a few hundred in that queue, and having the others that are due queue on disk, as the retries of calls do.

**Test.** `ManyStuckTest.norDoLargeOnes`, which is expected to fail.
