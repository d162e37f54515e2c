# An older jar dropped an element of a set

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** A newer jar stored tea of size 1 and tea of no size in a `Set`. An older jar with no `size` read one element, and wrote one back. If both had a size, its write failed.

**Cause.** Only a dropped element's own unknown values failed the write.

**Fix.** A set that has fewer elements than were stored, and whose elements had unknown values, counts as [a fallback](older-jar-stores-a-fallback.md): its record is not rewritten.

**Cost.** The older jar gets 500 for such a write. Its set cannot hold both elements, so nothing says which of them an edit or a removal means.

**Test.** `FallbacksTest.aRecordThatWasReadWithAFallbackIsNotRewritten`.
