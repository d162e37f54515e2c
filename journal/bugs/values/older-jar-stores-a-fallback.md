# An older jar stored a fallback over a newer jar's value

Status: fixed.

**Found by** a model, reading the code, and by another, testing from outside.

**How it showed.** An older jar read the type ID `bank` as its `defaultImpl`, or a constant as null or the default under `@JsonFormat`, and wrote that back. A class of the shape `ARRAY` lost its newer elements.

**Cause.** Jackson reports none of these, and [the fix for enums](older-jar-overwrites-an-enum.md) covered only the mapper's own setting.

**Fix.** A record is bound without fallbacks first, and with them only if that fails. Writing such a record back, or moving its objects, fails unless its classes write the same values again.

**Cost.** A jar that has removed a constant or a subtype must keep its name as an alias, or delete the record before it puts it. The changelog has that step. Reads work as before.

**Test.** `FallbacksTest`.
