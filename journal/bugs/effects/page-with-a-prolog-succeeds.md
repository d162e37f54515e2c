# A page that began with a comment counted as a success

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** A page with no content type succeeded if a comment or an XML declaration came before its first tag.

**Cause.** [The test for a page](html-page-without-its-type-succeeds.md) looked only at the very start.

**Fix.** Comments and declarations are skipped.

**Cost.** None.

**Test.** `ReplyRulesTest.byDefault`.
