# Refusals at a limit were in no metric

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** Hundreds of answers of 413 and 429 left `semel_request_errors_total` at zero.

**Cause.** Only requests that reached the router were counted.

**Fix.** The server tells its handler of each error that it answers by itself, and the metric counts them.

**Cost.** None.

**Test.** `ServerBudgetTest.theHandlerHearsOfTheRefusalsThatItDidNotMake`.
