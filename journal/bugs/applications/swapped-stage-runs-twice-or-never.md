# A swapped stage ran twice, or never

Status: fixed.

**Found by** an outside check by a model, on three real nodes at c083cef6f. A jar that moved a fraud check before the charge charged a waiting order again. After its rollback, another order was shipped with no charge.

**Cause.** The next stage was the next in the present code.

**Fix.** A key stores the stages that it has planned and passed, as [the decision](../../decisions/applications/workflow-reads-its-past.md) says.

**Test.** `WorkflowCasesTest` and its TypeScript twin deploy each change of `workflow-deployments.txt` at each step, and roll it back. Mistake 74b plants the bug.
