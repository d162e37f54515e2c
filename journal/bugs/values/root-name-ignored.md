# `@JsonRootName` was ignored

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** A provider's `{"payment":{"cents":5}}` bound to a class with that root name as 0 cents, and bodies were sent with no wrapper.

**Cause.** Jackson obeys it only under a setting that wraps every value.

**Fix.** It is refused on the class of an input, a reply or a body. It never applies to a field's value, and a stored record reads back without it, so both stay allowed. Obeying it would have changed what jars already send, with no warning.

**Cost.** A jar must remove it, or use a wrapping record. The changelog has that step.

**Test.** `AnnotationsTest.aRootNameIsRefusedWhereItWouldApply`.
