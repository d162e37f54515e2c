# Copies fetched unknown fields that they never needed

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing from outside.

**How it showed.** Three commands that an earlier release served in under a second got 500. One put a small view of each of 100 large records under another name, and filled the heap. One did so with 12 that it had also read in full. One made 300 puts that each drew on two records.

**Cause.** Each put bound its sources again and held their unknown fields, in case the run deleted a source later. Only the last source's fields were cached.

**Fix.** Unknown fields [no longer go to another record](moves-drop-newer-fields.md). So a put binds no record again but the one that it replaces.

**Cost.** An older jar's copy or move lacks the newer fields, as in every release.

**Tried and failed.** Fetching the fields only at a move, through a cache, cured these commands. Moves that took turns among large records still bound them again.

**Test.** `ReadMemoryTest`.
