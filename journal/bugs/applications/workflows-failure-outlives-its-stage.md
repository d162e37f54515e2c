# A workflow's failure outlived its stage

Status: fixed.

**Found by** an outside check by a model, on three real nodes at c083cef6f. A failed capture that was given an undo left its places to the payouts, so one of three sellers was paid. A second `start` booked one of three seats. After a second `start`, `retry` captured an order that was cancelled. By reading, a stage that failed into its own state could never be retried.

**Cause.** Only a final stage's success deleted the record of a failure, every final stage read it, and `retry` asked only whether it was there.

**Fix.** A failure counts only in the state to which it led, which the key stores. It is deleted when its stage passes, when the key is undone, and at a second `start`.

**Test.** In `workflow-cases.txt`, which both test kits run: "a failed stage that is given an undo leaves its places to no other stage"; "a second start forgets the first one's failure"; "a failure does not outlast a second start that is cancelled"; "a failure counts only in its own state"; "a stage may fail into its own state".
