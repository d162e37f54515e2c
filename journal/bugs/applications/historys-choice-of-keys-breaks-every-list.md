# A history's choice of keys broke every listing

Status: fixed.

**Found by** an outside check by a model. With `key -> !key.substring(0, 4).equals("sku:")`, which suited all of the application's keys, `semel keys list` failed.

**Cause.** A listing asks which states are listed by a query on the made-up key `~`, and that query ran the history's predicate on it.

**Fix.** Neither language gives that key to the application's code.

**Tests.** `TrackingTest.aListingDoesNotAskWhetherItsMadeUpKeyHasAHistory`, and its twin in `handlers.test.ts`.
