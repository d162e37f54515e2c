# Five modules in place of the engine

Status: in force.

**Problem.** `engine` had 23,000 lines and five jobs. The test kit needed all of it for one class, and nothing but a test kept the stored format from depending on a primary's ports.

The plan was four modules: `format`, `app`, `outbox` and `engine`. The imports refuted it. The outbox uses the decision log, the clock, the memory budget and expiry, and commands use the outbox.

| Option | Verdict |
|---|---|
| Give the outbox interfaces for what it uses | About six interfaces with one implementation each, on the hot path |
| Put the decision log in `outbox` | Commands would find their log in a module that is named for something else |
| **A fifth module below both, `primary`** | No new interface |

Three small cuts were needed: `DestinationKind` left `Destination`, since it is stored; the limits of one run left `Limits`; and `Handlers.check` stopped returning a primary's reply.
The simulator's digest of seeds 1 to 60 was `c403583034a6b473` before and after, so behaviour did not change. Modules for timers and for the cluster map were not made, since nothing would yet be in the first, and nothing presses on the second.
