# A number passed for a boolean, a letter or a calendar

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** In an outcome, `2` bound to `true`, `65` to `'A'`, and seconds since 1970 to a `Calendar` or a `Timestamp` in January 1970. In an input, `[200]` became -56 in a `byte[]`.

**Cause.** These are Jackson's defaults, and the rules for exact numbers left those types out.

**Fix.** Each fails to bind. A provider may still write a boolean as 0 or 1, and bytes with no sign, since both have one meaning. Stored records read as they did.

**Cost.** The changelog has the steps for a jar that relied on the guess.

**Test.** `ExactNumbersTest.aNumberIsNotGuessedToBeSomethingElseButAStoredOneStillOpens` and `anInputsByteDoesNotWrapInAnArray`.
