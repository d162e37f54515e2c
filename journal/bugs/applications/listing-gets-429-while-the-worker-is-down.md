# A listing gets 429 while its worker is down

Status: open.

**Found by** an outside check by a model.

**Recipe.** Start a worker that lists a state, such as `open`, and kill it. Then get `/v1/lists/APP/open` from the primary.

**How it showed.** The answer was 429, and the manual of c083cef6f promised 503. Both say that nothing was done and that the caller may try again.

**Cause.** A listing asks the worker which states it lists, and `RecordPages.refusalOf` passes that query's refusal on.

**Proposed fix.** Answer 503 there. A primary has one code for an absent worker and for an overload, so either it needs another, or an overloaded listing gets 503 too.

**Test.** `ListWithoutAWorkerTest.aListingGets503`. It is expected to fail.
