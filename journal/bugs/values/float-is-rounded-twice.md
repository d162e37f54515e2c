# A float was rounded twice

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** In a class with a `@JsonAlias`, an input's `7.038531E-26` reached the handler as the next float, and a `put` of it failed its read-back. So it did in an unwrapped part, before a type ID, and as a map's key.

**Cause.** Jackson parses a number that it has buffered, or a key, as a double, and then narrows that. A class with an alias is always buffered.

**Fix.** A float is parsed from its text.

**Cost.** None.

**Test.** `ExactNumbersTest.aFloatIsRoundedOnceWhereverItStands`.
