# A rule for an empty text matched any object or list

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. With `is = ""` on the field `error`, a decline read as succeeded.

**Cause.** Jackson's `asText()` is empty for every object and list.

**Fix.** Only a single value is compared.

**Test.** `ReplyRulesTest.withRules`.
