# Any one member's clock can hold a keyed retry

Status: in force.

## The problem

[Fresh answers](fresh-clocks.md) take the time from a majority. When [two of three machines stood still](../../bugs/effects/most-machines-stand-still.md), that majority was wrong, and retries left with lapsed keys. The third member knew better, but its reading was outvoted, or came after the retry had gone.

By wall clocks alone, that run looks like one in which the third clock is fast. Two more facts tell them apart: whether the clock was already ahead when the key was dated, and whether its machine's monotonic clock has moved with it.

## The rule

It concerns only a call whose key an earlier attempt may have used.

1. The call waits for a round that began after it was made and after its connection opened. Every member must have echoed that round, or be heard 250 ms into it, or have been silent for [1.5 s](../../bugs/effects/witness-dials-too-late.md). `Witnesses` follows this.
2. It leaves only if no member's clock has passed its key's end. A silent member's last reading runs on.
3. A clock is excused the lead that it had when the key was dated, and the steps by which it was set since. `MemberLeads` keeps those, on every node, so a successor has them too. A heartbeat carries its sender's steps.

With no evidence for an excuse, the call is held. It becomes unknown once most clocks say that its key has lapsed.

| Option | Most machines stand still | One clock is a day fast | Verdict |
|---|---|---|---|
| A majority's time | Acts twice | Goes on | The old rule |
| The latest clock | Held | No retry until an operator sets it | An ordinary fault would need an operator |
| A machine notices its own standstill from its peers' heartbeats | Acts twice if that heartbeat is lost, or the node restarts | Goes on | It sends unless it has evidence |
| The leads are stored in each mark | Held | Held if it is set after the mark | It survives restarts, but changes every row's format and still needs the steps |
| **The latest clock, less its known lead and steps** | Held | Goes on | |
| The provider's `Date` | Held, even if all stand still | Goes on | Not built: see [the open case](../../bugs/effects/every-machine-stands-still.md) |

Only the first and the chosen one were run.

## Attacks

| Attack | Answer |
|---|---|
| The third member's link returns later than the second's | By the woken machine's clock it was heard a moment ago, so it is awaited for 1.5 s |
| It dies after it has been heard | Its last reading runs on |
| The primary dies, and another that stood still takes over | Each node keeps the leads |
| The third clock was a day fast, and then the others stand still | Only the day is excused |
| The clocks are never corrected after the standstill | The new lead is excused for keys that are dated later |
| Queued heartbeats make a node's own clock seem ahead | A lead is kept with the time by that clock, and the least lead since counts. When the lead falls, the majority's time at its start moves up by as much. |
| A member hangs, and only its heartbeats go on | They serve after 250 ms |
| The connection outlasts the standstill | The round must also be later than the retry. Only a standstill between that round and the write remains. |

## Wrong guesses

- That a heartbeat's `sentNanos` could show the steps. That clock leaves out its loop's pauses, so a paused process with a right clock would have been excused as one that was set.
- That the same clock's round trip could mark a heartbeat as fresh. After a pause the first queued ones pass that test.

## What it costs

| | |
|---|---|
| A first attempt | Nothing more |
| A retry in doubt | One round trip to the furthest member. It is 250 ms beside one that hangs, and up to 1.5 s just after one has fallen silent, as at a fail-over. |
| A provider that closes an idle connection sooner than that | Gets no retries meanwhile |
| A heartbeat | 9 bytes more once its sender's clock has been set, between nodes of level 13 |
| A clock that is fast by most of a key's lifetime | Holds the retries whose keys were dated before the primary's node saw that lead: if either node has restarted since, or if it was set on a node of level 12. [Most of that could be fixed](../../bugs/effects/fast-clock-holds-retries-after-a-restart.md). |

## Tests

`PausedPrimaryScriptsTest`, from `twoOfThreeThatStoodStillDoNotRetryWithALapsedKey` to `norDoesAMemberWhoseLoopsHang`. Planted mistakes 92h to 92j.
