# No cluster is shared with level 11

Status: in force.

## The problem

Three ways to act twice or drop an event were open only while a node of level 11 ran beside newer ones. Only the journal admitted two of them.

- A level 11 primary ignores the hold for changed credentials, and can so repeat a lost history's call.
- It puts no clock into its echoes, so a heartbeat that had been queued passed for a fresh reading ([fresh clocks](../effects/fresh-clocks.md)).
- It answers 200 to an event for which it has no route ([unrouted events](../../bugs/applications/unrouted-event-is-lost-in-a-roll.md)).

## The options

| Option | Verdict |
|---|---|
| Forbid a change of credentials or routes in a roll, and hold keyed retries until level 12 | Three new cases, and the old node cannot be made to obey the first |
| **Roll only from level 12** | Chosen. A node ignores peers below it, as it did those below 11, and a primary's first entry raises its group to 12. |

## What it costs

A cluster of level 11 stops all nodes once, or rolls to c083cef6f first, with the three risks above during that roll. Its data opens as before, which `FrozenDataTest` and `FrozenArchiveTest` show.

## What went

The guess of a peer's clock, the plain-text reasons of unknown calls, refusals that were parked or kept without a body, answers without headers, the wait before comparisons and settings were logged, and the refusal to give up a chosen key beside an older node. Seven tests of those went with them. Readers of the old forms stay, and so do the commands' checks of an older cluster.
