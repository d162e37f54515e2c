# A gateway's page counted as a success

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** nginx served a maintenance page with 200 and its default content type. The charge was reported as succeeded.

**Cause.** A body counted as a page only if its content type said HTML and its first character was `<`.

**Fix.** A body that starts with a page's tag is a page, whatever its type and its encoding. One that is labelled HTML also is if
such a tag follows other text, unless it is JSON.

**Cost.** A provider that answers with such a page needs a rule, as it did if the page was labelled.

**Test.** `ReplyRulesTest.byDefault`.
