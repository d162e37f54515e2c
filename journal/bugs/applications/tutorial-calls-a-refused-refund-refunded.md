# The tutorial called a refused refund refunded

Status: fixed.

**Found by** a model that used the system as a new user would. `cancel` entered `refunded` as it emitted the call, which had no handler. The provider answered 402, and the order never changed.

**Fix.** In Java and TypeScript the order is `refunding` until the refund's handler runs. A delivery that comes meanwhile is stored, and hides no refusal. Four snippets of the manual had a charge that nobody heard. One had a `then` and no name, so its refusal was not even kept for an operator. Each now has a handler or a name, and the built-in outbox has an example of a refund.

**Larkfield.** Neither version ever says that an order is refunded, but both say `cancelled` while its refund is open. The tuned one now hears the refund, and says `refund-refused`. The plain one is the fixed workload of the benchmarks, so it is unchanged: a refund that is refused is kept for an operator, and the order does not show it.

**Test.** `TutorialTest`, `TypeScriptTutorialTest`, `OutboxExampleTest` and `LarkfieldTest` each have a refused refund. `MoneyInExamplesTest` reads every snippet.
