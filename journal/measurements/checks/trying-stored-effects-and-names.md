# Trying stored effects and their names

Status: latest.

A model that wrote neither tried two rules on real processes, at 280859063: [storing is emitting](../../decisions/applications/storing-is-emitting.md), with its bookkeeping, and [a name lasts while it is needed](../../decisions/effects/a-name-lasts-while-it-is-needed.md). The machine was shared and busy, so the times are rough.

## What broke

| Find | Now |
|---|---|
| A name that a hung run had met in a queue lapsed, and its retry refunded twice | [Fixed](../../bugs/effects/name-met-while-queued-lapses.md) |
| A sequence whose handler sets a timer took 200 times the CPU for each event of a long queue | [Fixed](../../bugs/applications/sequence-with-a-timer-drains-in-square-time.md) |
| `settled` in the built-in outbox waited for a pass over another destination's backlog | [Fixed](../../bugs/applications/settled-waits-for-a-pass-over-the-backlog.md) |

## What held

| Tried | Seen |
|---|---|
| Two rolls of three nodes from c083cef6f under load, with a jar and workers of both packages behind one address, kills, and queues with 29 spent calls each. In one, the workers went first. | 10,372 events and 2,437 sagas. Each event acted once and in order, and each undo once. None of 960 answers of `settled` at level 13 came early. |
| A retention of 10 s, a fail-over and a minute's wait, with each package | Queued effects found their records, one that an older chain had queued too. Another key's record expired. A command that ran again behind its own queued call acted again. The outbox's follower knew that its name was taken. |
| A loop of messages through a sequence, with each package | It ended at 32 hops. |
| Purges at a worker, before and after emitting, and in the sequence's handler | Erased calls were not sent, and their names were free. |
| Limits at a worker | 64 calls beside 300 queued names, four queued bodies of 250 kB, a join with 32 undos of 64 KiB, and a commit of 800 undos with long names |

While workers of both packages serve one application, the older ones leave some marks behind. An undo's blocks nothing. A queued one stays only if the workers go before the nodes, and keeps its emitted name taken for good.

Restores, standbys and full disks were not tried.
