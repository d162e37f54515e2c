# The TypeScript worker stored rounded numbers

Status: fixed.

**Found by** a model, testing from outside.

Credits of 1e21 and 5,000 left a balance of 1e21.

**Cause.** The check looked at the number's text, which has an exponent from 1e21 up.

**Fix.** It compares the size. Such a number now reads as an `ExactNumber`, as 1e18 did.

**Test.** `json.test.ts`.
