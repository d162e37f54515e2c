# Going on after the cluster is restored

Status: replaced by [Restoring into a new history](restoring-into-a-new-history.md).

Replaced by [restoring into a new history](restoring-into-a-new-history.md).

## The problem

A restored log issues its sequences again. If a fenced receiver had taken any later effect, the destination halted for good, and an open payout that had never
acted could not be sent. A client's retry also ran again, and charged the card under a new key.

## Sequences

| Option | Trouble |
|---|---|
| Jump by a huge gap at the restore, as views do | It needs no reply from the receiver. But the protocol promises dense sequences, and a receiver may keep closed ones in a set. |
| Issue at once, and renumber what turns out to collide | The client has been told the ID. |
| Issue nothing until the receiver has answered, and skip to its *highest* | Chosen. |

The price is that a command which emits to an unreachable receiver is refused after a restore, where it used to join the backlog. That backlog could never be sent
if the receiver was ahead. Open effects of the copy go through the usual take-over. One that the lost log had closed becomes unknown, with no alarm: under traffic that is most of them.

A sequence that the lost log gave up and closed above the receiver's *highest* is issued again. It gets `closed`, and halts the destination.

## Keys that a handler chooses

| Question | Decision |
|---|---|
| Add the cluster's name to the key? | No. People search the provider's records for it, and may share it with a system that they are leaving. |
| Characters that a header cannot hold | They are percent-encoded, with `%` itself, so that no two keys become one. Refusing them would fail an order for its number. |
| Is the first attempt in doubt, since a twin may have run? | No. Every decline at a provider that does not mark replays would become unknown. |
| A `duplicate` reply to the first attempt | A success, since the handler has said that the key names the action. |
| A kind of destination that sends no key | The command fails. Ignoring the key would promise a protection that is not there. |
| A follower that the `outbox` stores for later | `Transaction.check` applies the rules at once. A node of the earlier release would emit it without its key. |

A group below feature level 3 first answered 503. On three real nodes of mixed releases, the client then read "no majority was reached" after 0.7 s, because a forwarding node takes
any 503 for a lost primary. It now answers 429, which old and new nodes pass on with its reason. The same run showed that the earlier release halts by name on data of level 3.
A primary offers the level before each request until it has it, and `semel init` waits for every member, so a new cluster's first command can choose a key.

## Waiting for the service

`resolve` and `repeat` waited for a running call only if the effect was unknown, and only after a 5xx. They now wait whenever an attempt counts as unanswered, for every kind and state.
A 403 does not count, so an effect that is always turned away can still be given up at once. One that keeps timing out needs its destination paused.

## What was checked

A fifth of the simulator's seeds end with a restore that loses commits. The other checkers assume one history, so only `RestoredCluster` runs from then on.

| | Mistake | First failing seed |
|---|---|---:|
| 24b | Only an unknown effect waits for its call | 149 |
| 24c | A 408 or 499 counts as a rejection | 1,152 |
| 25b | The stored row forgets its chosen key | 13 |
| 26d | A restored log issues before it has asked | 47 |
| 27c | A chosen key is logged below level 3 | 1 |

24b was missed in 2,700 seeds until a fault made a gateway give up on every call of a burst.
