# A TypeScript workflow forgot an answer in text

Status: fixed.

**Found by** an outside check by a model, on three real nodes at c083cef6f. A courier answered with a reference in plain text. The undo sent `{}`, and the order was `cancelled`.

**Cause.** Only an answer's `body` was kept, which only JSON has.

**Fix.** `resultOf` gives text as a string and other bytes as a `Buffer`, and throws for an answer that was cut.

**Test.** `workflow.test.ts`: "an answer that is not JSON is kept, and one that was cut is not taken for the whole".
