# A frozen worker holds up other applications

Status: open.

**Found by** an outside check by a model.

**Recipe.** Start three nodes with heaps of 1 GB, and a TypeScript worker. Freeze the worker with SIGSTOP, which leaves its port open. As a control, kill it instead: then nothing is held up.

| Work | Steps | Seen |
|---|---|---|
| Timers | Give 5,000 of the worker's keys a timer for one time. Freeze it 1 s before. Then set a timer of 100 ms in the built-in outbox. | It fired after 44 s. |
| Calls | Pause a sound destination. Have the worker emit 10,000 calls with a handler to it, the outbox one with a deadline in 45 s, and the worker 2,000 more. Freeze it, and resume the destination. | 3,780 calls were made in 39 s. The outbox's passed its deadline and was withdrawn. |
| Messages | Freeze the worker. Have a second worker send 15,000 messages to its keys. Then send one between two keys of the outbox. | It ran after 25 to 29 s. |

**Cause.** A run that waits for a worker keeps a place that its whole group shares, for up to two of the worker's timeouts (`WorkerClient.Lane.flush`). So each queue moves by its number of places every 4 s.

- A parked timer takes one of the 512 places in `Timers`.
- A parked answer counts in `Acknowledgements.handling`, and at 2,048 no call of its destination leaves.
- A parked message keeps one of the 2,048 places of its pair of groups (`OutgoingMessages.LARGEST_WINDOW`).

**Proposed fix.** Once a worker is known to be silent, fail its new runs at once, apart from a few trials. Or count the places for each application. Neither has been tried.

**Test.** The three `ApplicationsApartTest.aFrozenOneHoldsUpNo…` are expected to fail, and their control passes. Their worker is a stand-in that never answers, so a fix in `WorkerClient` needs a test of its own.
