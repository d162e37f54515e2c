# Answers that waited for effects filled the heap

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** In an outage, clients waited with `?wait=settled` for commands with large replies. The primary ran out of heap.

**Cause.** Such waits were bounded only by a count of 65,536 a group.

**Fix.** Each wait counts its answer in the memory budget, whatever its size. Once the budget is tight and a primary's waits hold more than its part, a command
that asks to wait gets 429 before it runs. Commands that do not wait go on.

**Cost.** Fewer clients can wait at once for large answers.

**Test.** `LargeRowsTest.clientsThatWaitForEffectsAreRefusedOnceTheirAnswersFillTheMemory`.
