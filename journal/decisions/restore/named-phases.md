# The archive's gate as named phases and pure rules

Status: in force.

**Problem.** `Attachment` had six modes and several flags, and `ArchiveGate` changed them in ten methods that also wrote to the log. No test could try every order of events, and the state "attached" meant four things.

| Option | Verdict |
|---|---|
| A sealed type for each state | Every state carries the same stored fields, since a change of mode keeps or resets them. Ten records would repeat them all. |
| **An enum that the stored bytes are read as, and an immutable `GateState` with the rules** | Chosen. Each rule is an exhaustive switch. The gate only logs the result. |
| A state `Uncompared` | Not needed any more: `Comparisons.State` names that for each archive. |

The rules ask the log through an interface that only reads, and a step that changes nothing returns the same object. So a group with no archive allocates nothing and asks nothing more than before.

**Check.** `GateStateTest` tries every order of news, orders, commits and new views until no new state turns up, at levels 11 and 12. It holds each step to the rules for what may leave. It merges states whose ops lie alike to the view's start and the commit number, so it is exhaustive only up to that.

**One difference.** A review that changes several things now logs the attachment once, where it logged each change into the same entry. With only that changed in the old gate, 48 seeds had the same digest of all 5.1 million steps under both.
