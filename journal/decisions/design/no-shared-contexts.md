# No shared contexts, and what they had saved

Status: partly replaced by [Five modules in place of the engine](modules-of-the-engine.md).

Ten classes of `host` kept one `HostContext` of 19 fields, and four classes of the outbox kept one `QueueParts` of 28.
Nothing showed which parts a class used, and any of them could write the cluster's health. We also wanted a shorter product. The two aims pull apart.

| Change | Lines in the product |
|---|---|
| Each class of `host` takes what it needs. `KnownCluster` owns the assignment, the health and the primaries, and snapshots have a package. | +360 |
| The outbox's classes copy the parts that they use. `QueueParts` only connects them. | +139 |
| One queue of requests for each replica | +17 |
| Node processes that can be paused and restarted move to `testing/processes`. `semel dev` starts its own. | -231 |
| The stand-in for RocksDB moves to the simulator. | -148 |
| The subcommands of `nodes`, `recover`, `handlers` and `destinations` are methods, which picocli supports, and no longer subclasses. | -86 |

In Java a dependency costs an import, a field, a parameter and an assignment. So a context is the shorter code, and we gave that up on purpose.

## The rule

`ArchitectureTest` calls a class a context if other classes take more than four parts from it that act, and are not mere values.
Such a class may be passed to constructors, as `HostPorts` is, but at most one class may keep it in a field.
Our first rule counted the parts that a class offers. It wrongly caught `HandlerRun.Factory`, a record whose components nobody takes.

## One queue

Requests that were held during a change of primary had a list with a deadline and no bound. The primary's queue had a bound and no deadline.
Now the replica owns one `RequestQueue`, and gives it to each of its primaries. The bound therefore holds during a change too.
Queueing delay counts from the view's opening. Otherwise admission would take the wait of a hand-over for overload.

## Where we found nothing to remove

We hoped for 1,500 lines. A scan of the bytecode, for methods that no other part of the product calls, found about ten small ones, which tests use.
A search for repeated lines found constructors and imports. A model read `cli`, `vsr`, `http`, `receiver`, `base`, `testkit` and most of `server`, `host` and `storage`,
and found no mechanism there twice. More can go only with a feature, with a measured gain, or with the promise to open old data.

- **The log's and the key maps' memory** stay outside `MemoryBudget`. That budget goes to whoever comes first, and a spent one delays commands.
  Entries that are kept for a silent member would then slow the primaries. `Budget` already derives all three limits from the heap in one place.
- **Two classes are named `EffectId`,** which is the one exception left in the rule for names. They are the same ID, and the receiver library may depend on no other module.
