# Each undo of a stage read the first item's answer

Status: fixed.

**Found by** an outside check by a model, on three real nodes at c083cef6f. The first of three holds was voided three times, and the others never.

**Cause.** A stage keeps only its first item's answer, and `resultOf` read that.

**Fix.** While an undo is made, `resultOf` gives the success that it undoes. Nothing more is stored.

**Test.** In `workflow-cases.txt`, which both test kits run: "each undo has its own item and its own answer". `WorkflowValuesTest` has 32 answers of 60 KB.
