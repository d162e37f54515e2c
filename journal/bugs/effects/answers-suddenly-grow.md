# A third party's answers that suddenly grew passed the memory budget

Status: obsolete since [Answers go to a spool, and calls reserve nothing](../../decisions/effects/spooled-answers.md).

*The margin was replaced* by [a spool](../../decisions/effects/spooled-answers.md).

**Found by** a model, reading the code.

**How it showed.** In a test with 4 MiB of memory, a provider gave 500 small answers and then large ones. The primary kept 876 answers of 60 KB.

**Cause.** A call held room for an answer as large as recent ones. A third party's larger answer cannot be asked for again, so it was kept all the same.

**Fix.** The node counts each such call's margin, which is what its answer could need beyond that room. A call starts only while the free memory covers all
margins, or within its queue's own small share. Margins hold back nothing else, so a provider that hangs shrinks no cache and slows no fenced call.

**Cost.** With the default heap a node has at most about 16,000 calls to third parties in flight, and fewer while its memory is in use. Other work may take the free memory
while calls run. The budget can then still be passed until the answers are handled, but by an amount that follows the budget and not `concurrency`.

**Test.** `AnswerMemoryTest.aThirdPartyWhoseAnswersSuddenlyGrowFindsRoomForThemAll`.
