# A retry after the upgrade got 409 for a list of the input itself

Status: fixed.

**Found by** a model that tried to break [the rule for workflows](../../decisions/applications/workflow-reads-its-past.md), on a real node that was upgraded from c083cef6f. The changelog promises that such a failed stage goes on. It did not if its items had a getter or a set.

**Cause.** The stored input had to contain the items' JSON as text. A record is stored without its getters, and a set has another order in each JVM.

**Fix.** It is also enough that a list in the stored input binds to equal items, place by place.

**Test.** `WorkflowValuesTest.aFailureOfLevel12IsRetriedThoughItsItemsWriteOtherJson`.
