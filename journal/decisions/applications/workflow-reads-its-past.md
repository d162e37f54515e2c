# A workflow reads its past, and never recomputes it

Status: in force.

**The problem.** [A workflow](workflows.md) stored a key's state and the places of refused items, and asked the present code what those meant. That needs determinism as replay does, and has none of replay's checks. An outside check by a model showed 15 failures on real nodes. In them a restart or a deployment paid a seller twice, or shipped an order uncharged.

**The rule.** One record holds a key's planned and passed stages, its present stage's items, the state to which a failure led, and whether anything final has begun. Code that does not fit it fails the run.

## Items

| Option | Verdict |
|---|---|
| Store each effect, and send it again at `retry` | No. Users mend actions, and a decline needs a new `once` name. |
| `put` the items, and `get` them back | No. A `Map.Entry` cannot be stored, and an input that was read in part bars its items' class. |
| Compare their JSON | No. JSON gives a set an order, and loses masked fields, regions and subtypes, so two items can look alike. |
| Store only a digest, and fail if no present item has it | No. Leaving out a refused item of 0 cents would stop its order. |
| **A digest of the fields, and a copy if its JSON binds to an equal value** | Chosen. The present item with that digest is taken, or else the copy. TypeScript stores plain data as it is, and a digest for the rest. It too takes the present item first. |

The copies of a stage may take 64 KiB, so large items do not use up the run's limit. A copy is not given to code that expects a field which it lacks.

**A wrong guess** was that only classes with no type parameters need copies. The entries of a `groupingBy` over a `Set.copyOf` hold lists whose order differs in each JVM. No present item was then equal, and no deployment could have mended that. So a copy has parts, each with its class.

## Stages

Refusing every deployment that reorders stages would not reach workers, and would bar a change that no open key minds. So the next stage is the first declared one that the key has not passed. An added stage that lies behind the key counts as passed, so that it does not run if it moves later.

A rename looks like one removal and one addition. That is harmless while the stage keeps its side of the key. Otherwise it would run twice or never, so the run fails if a passed stage is missing and a new one lies ahead, or a planned one is missing and a new one lies behind. Counting the missing and new stages would refuse less, but a rename, a move and an addition together defeat it. The way on is to declare the old name again, as an `each` with no items if need be.

## The library of level 12

Java's libraries ship in the node, and workers have no feature level, so both versions can take turns on one key. The new facts are in a new record, which the old library ignores. The old record of a failure stays the one source of places, since the old library needs it and changes it. A handler's name says which stage the key is in. If the new record names another, the key has been moved on in the declared order. A digest of the input tells a second `start` from the first.

| What level 12 left | What happens |
|---|---|
| A failed `step`, or a failed `each` whose items are a list of the input itself, in its stored order | `retry` goes on. |
| Any other failed `each` | `retry` gets 409, until the application vouches for the order in a record. `semel check-upgrade` names the keys with failed stages. |
| An open `each` with an undo | Its undos go by the present order, as they did. |
| A stage ahead of the key that has a result | The run fails. That stage has been moved, or the application has reset the state, and the two look alike. |
| A stage behind the key that has none | It counts as passed. One that was added and one that was moved look alike. |

Nothing can recover an open stage's items. Two histories that emitted them in different orders leave the same records, and a handler is not shown its call. Failing those outcomes would stop sound orders in every rolling upgrade, and would not undo the others. So the upgrade's step is to let such stages end if their order can vary.

In a rolling upgrade of three nodes under 40 customers, 614 orders with refusals, retries and cancellations had no call twice, and none missing. Two had failed under the old release in a stage over a `Map.copyOf`; the check named both, and their retries got 409. In 6,000 orders in which the two TypeScript packages took turns at random, none went wrong.

## What it costs

These count what one paid order of `examples/marketplace` writes in the test kit, with its history and its items' stock. Bytes are those of names and values. The calls, messages and runs are as many as before.

| Items | Writes before | Now | Bytes before | Now |
|---|---|---|---|---|
| 3 | 57 | 64 | 6,592 | 9,065 |
| 30 | 219 | 226 | 39,826 | 51,505 |

The record is deleted when the flow ends. What stays is a mark of 36 bytes for each stage that sends messages. An application with no workflow pays nothing.
