# An ignored component dropped a stored field

Status: fixed.

**Found by** a model, reading the code.

A `put` dropped a stored field that had the name of a `@JsonIgnore` component. The manual only warned of it.

**Cause.** Jackson skips such a name without reporting it.

**Fix.** It counts as undeclared, unless `@JsonIgnoreProperties` names it. A getter's field cannot be told from data, and is still written afresh.

**Test.** `NothingIsDroppedTest.anIgnoredComponentDoesNotDeclareItsName`.
