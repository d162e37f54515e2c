# Returning to a history that withdrew a call

Status: in force.

A model's sweep of fresh seeds failed with "true outcomes across histories". History A withdrew an overdue call, and its handler heard that. B was restored from before then, emitted the call anew, and an operator had it sent.
C was restored from A, after the withdrawal. So C's records say that the call failed, though B made it.

| Option | Verdict |
|---|---|
| Run the handler again in C | It committed before the restored time, and a handler commits once |
| Never send in B what A withdrew | A restore to undo a mistaken cancellation would be useless |
| **List B's call as dropped** | Chosen. The restore did that already, and the manual now says so. |

The checker was written when a failure was the same in every history. It now accepts this one case: the restore lists that very effect as dropped, and no handler has heard of a failure since it acted.
