# Large pending outcomes that failed slowly stopped their destination's calls

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A handler threw after 10 ms, on answers of 30 KB, with a heap of 768 MB. Calls stopped at 2,807 of 6,400, and then went at about two a second.

**Cause.** [Due retries wait in a queue of their own](slow-failing-outcomes-stop-calls.md), which only the memory budget bounded. They cannot be spilled there, and no call starts without room.

**Fix.** That queue takes no more once it holds a quarter of the destination's own memory. The others that are due queue on disk, as the retries of calls do. All 6,400 calls were made within a minute.

**Cost.** Those that go to disk lose their last error and count of attempts. After the handler is mended they are read back in four steps a second, each of at most 1,024 or half of that memory.

**Test.** `ManyStuckTest.norDoLargeOnes`.
