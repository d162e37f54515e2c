# A provider's true answer was taken for a page

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** XML with the root `Body`, and Cyrillic text before a `<br>`, became unknown.

**Cause.** [The test for a page](html-page-without-its-type-succeeds.md) knew too many tags, and dropped all but ASCII before
it looked.

**Fix.** Only a doctype, `html` and `h1` start an unlabelled page, and only a byte-order mark and UTF-16's zeros are dropped.

**Cost.** None.

**Test.** `ReplyRulesTest.byDefault`.
