# Answers to calls in flight exhausted the heap

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** 12,000 fenced calls were each answered with 60 KB, and each primary in turn died.

**Cause.** A call was admitted by its request's size alone. A take-over's answers were not counted at all.

**Fix.** A call reserves room for an answer as large as recent ones; a third party's starts at the limit of 64 KiB. A fenced answer that is
larger and finds memory spent is dropped and asked for again. A take-over counts its answers, keeps those that fit, and asks later for the
rest.

**Cost.** Fewer calls run at once when answers are large. A third party's answers cannot be asked for again, so they
[need a margin too](answers-suddenly-grow.md).

**Test.** `AnswerMemoryTest`.
