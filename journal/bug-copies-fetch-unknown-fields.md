# Copies fetched unknown fields that they never needed

**Found by** a model, testing from outside.

**How it showed.** Three commands that an earlier release served in under a second got 500. One put a small view of each of 100 large records under another name, and filled the heap. One did so with 12 that it had also read in full. One made 300 puts that each drew on two records.

**Cause.** Each put bound its sources again and held their unknown fields, in case the run deleted a source later. Only the last source's fields were cached.

**Fix.** A put only notes which objects it borrowed. Their fields are fetched when the run puts or deletes the source, or reads the copy back, and are then held as bytes. The cache holds 2 MiB of sources.

**Cost.** A read of the source as a map now puts a move in doubt even if it comes after the copy's put. Moves that take turns among more than 2 MiB of sources still bind them again.

**Test.** `ReadMemoryTest`. Its test that allowed one source's fields after a copy now allows none.
