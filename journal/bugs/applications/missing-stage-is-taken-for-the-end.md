# A stage that the code lacked was taken for the end

Status: fixed.

**Found by** an outside check by a model, on three real nodes at c083cef6f. A `retry` at a TypeScript worker that lacked the failed stage marked the order as paid, with no capture. In Java, renaming a wait needed no `--drop`. An open order's event was then kept under the new name, and the order timed out and was voided.

**Cause.** TypeScript used the index -1 as the end of the stages. Nothing compared a key's wait with the code's, and `DroppedParts` knew only outcome handlers.

**Fix.** A run fails if the code lacks the key's present or failed stage, so the event comes again. `--drop` covers the libraries' timers too.

**Test.** In `workflow-cases.txt`, which both test kits run: "a retry needs the stage that failed"; "a renamed wait takes no value, and cannot be cancelled"; "a renamed wait does not lose its early value". `DroppedPartsTest` has the deployment.
