# Three things failed on a node that a worker's manual or kit allowed

Status: fixed.

**Found by** an outside check by a model, with a TypeScript worker on real nodes.

| Seen | Cause | Fix | Test |
|---|---|---|---|
| A message or a timer with `input: null` left its outcome pending | The node's record of it took no null | It is sent as JSON's null | `WorkerAnswerTest.aMessagesOrATimersInputMayBeNull` |
| `hasEmitted(tx.get("refund") ?? "")` got 400, though the record existed | The node looked up the names of a run that it had discarded | It passes over what is no name. A run that holds still fails for one. | `WorkerRunsTest.aBadNameOfADiscardedRunFailsNothing` |
| A client got an internal command's input check, and not 404 | The check came first | The cause comes first | `handlers.test.ts` |

A call's `body: null` is still sent as an empty body, since other bytes would change the keys of stored calls.
