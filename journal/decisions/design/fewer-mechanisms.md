# Fewer mechanisms

Status: in force.

The product had grown by 1,400 lines in one round of fixes. We looked for parts that could go whole.

## The rehearsal at start

A node used to run a made-up primary in memory as it started, so that its first real one would find the classes loaded. That took a second
implementation of the engine's ports and a made-up application, 340 lines, and a failure in either halted the node.

| Measurement | With it | Without it |
|---|---|---|
| [Longest first wait at 30 orders a second](../load/collector-and-cold-start.md), two runs | 69 and 62 ms | 110 and 70 ms |
| [Longest wait in `rolling-restart`](../cluster/hand-overs.md), on older code | 78 to 182 ms | 224 ms |

It never reached the application's own classes, HTTP or a real fence, which is why so much of the wait remained. We deleted it.
The price is some tens of milliseconds, once after each start, for the clients of the first group that the node leads. We did not measure that again.

## What existed twice

| Before | Now |
|---|---|
| Two implementations of `Disk`, for the log and for the blocks | One. A file that is open needs no lock, so the log's writer still waits for nobody. |
| An interface `GroupEngine`, and its only class | The class |
| A loop's clock, and the ticker that alone advanced it | The ticker |
| Five classes of a destination queue that each listed up to 15 of the same parts, as fields, parameters and assignments | One `QueueParts`, which saved 250 lines. A class's constructor no longer shows which parts it uses. |
| Three limits that were copied everywhere and never varied | Constants |

The simulator's digest of 200 seeds was the same before and after the last two changes.

## What we left

We expected dead code, and twins in the server, the command and the client. A scan of the bytecode found four unused methods and one unused
component of a record. A search for repeated lines found hardly anything but constructors. So the product is still longer than before the round.

- **Four estimates from busy time** stayed apart. Two of them [became one](../cluster/balance-by-room.md) later.
- **The keepers of the map and of the bars** only look alike. One pulls versions from a random node, and the other pushes a set to its neighbours.
- **`EffectPages` and `SentDeliveries`** could be a library's map and set, but lie on the path of a request or of a third party's call.
- **Interfaces with one class** mostly break a cycle between classes, which a test forbids.
- **`MemoryOrderedStore`** is a test double that ships. Both the store's tests and the simulator need it, and moving it would remove no mechanism.
