# A flow is declared as stages

Status: in force.

**The problem.** A marketplace's order took 146 lines of Java by hand, against 78 of TypeScript on Restate. With [a saga and a signal](libraries-for-flows.md) it still took 154, though with a history, lists and events. The races were gone, but each step still had a handler that checked its outcome, entered a state and started the next step.

| Option | |
|---|---|
| Sequential code that is replayed | Rejected before: new code could no longer take over an open flow. |
| More helpers on `Saga` | Each saves a line or two, and the handlers stay. |
| A list of stages, each with a state, an effect and an undo | Chosen. A key's place is its state, so nothing is replayed, and a deployment may add stages. The state alone proved too little, so [a key also stores its past](workflow-reads-its-past.md). |

`Market.java` has 81 formatted lines, with its imports, the stock, the history, the lists and the events. The order itself is 11 of them. The flow of 146 lines had no history, lists or events; its source is lost, so its scope is known only from its description. The TypeScript twin has 60 lines before its checks of inputs.

**Each stage is a join.** At first a stage counted its open effects in a record. On `Join` that count and its rewriting at each answer are gone, and a stage has at most 32 items. One run then hears several outcomes, so a history gives each its own line, or it would have lost all answers but the last.

**Stages that can be undone come first.** A wait after a final stage would need its own state for a timeout, and a rule for a value that comes afterwards. That is refused at the declaration, as is any branch: such a flow uses the saga directly.

**Storing the input** in the workflow removed the most. Without it, each stage read the basket itself, and an item's undo had to find its item by the outcome's context.

**Found on the way.** A `Refusal` from an input's constructor gave 500, where an `IllegalArgumentException` gave 400. Both now give 400.
