# Storing an effect is emitting it

Status: in force.

## The problem

A sequence or a saga stores an effect in a record, and a later run emits it. Which run that is depends on timing. Thirteen scripts of outside checks by models showed that the effect took its hops, trace, kept records and command from that run, and that the storing run counted as one from which nothing follows. So the same code lost a message or a record, or was called settled, by whether a queue was busy.

## Options

The sizes are a model's estimates from reading. Only the last option was built.

| Option | Lines | Verdict |
|---|---|---|
| Mend each library | 300, twice | A library cannot reach hops, expiry or settlement without new API for each. |
| The engine logs and holds the effect | 1,200 | Exact, but a new state on every call's path. Most undos are never sent, and stored queues would still need the old path. |
| Allow no messages, names or lifetimes | 60 | The tutorial's undos are messages. |
| **The engine owns what a stored effect inherits, and the library only its order** | 400 | Chosen. It works through `check` and `actFor`, which released workers call already. |

## How it works

| What | Rule | Rejected, and why |
|---|---|---|
| Checks | `check` runs all of `emit` but the last step. | |
| Hops, trace, and whether a timer began the chain | They travel in the origin, from level 13. An older origin has none. | |
| The storing run | It gets a command ID, and extends its overdue records. So does one that cancels a saga's open steps. | Taking `newOrigin` as the sign: every run at a worker calls it. |
| Records | An open effect of a sequence or a saga keeps its whole key. It is known by its handler, so those of level 12 count too. What follows from a stored effect has unknown names, so its timers pin the whole key. | Names in the origin: a worker has its origin before it runs. |
| `settled` | A command that has stored also waits for its key's *shared* effects: those of sequences and sagas, and their tagged follow-ons. | Moving the command's ID to the effect: expiry, doubts and the ledger hang on it. A row for each waiting command: no library says when it drops an effect. |
| A purge | It takes back the run's effects of sequences and its undos, and the libraries emit their own again. So "emit, then purge" equals "purge, then emit". | Taking their handlers off: two events of one run would leave in any order. |

Two things in the plan were wrong.

- **"One effect is always open while others wait, so its time holds the watermark."** An outcome handler of an old command may queue behind a newer command's effect. The watermark then moved to the newer time, past the old chain's records. `HandOvers` holds it until every chain that was open at that moment has closed. It needs no row, since a new primary's inherited chains hold the watermark where it is.
- **"Every wait can ask for its key's shared effects."** While a backlog is in the store, that question takes a pass over it, and a plain command would have paid for it. `StoringCommands` remembers the last storing command for each of 1,024 hashes of keys, so only those and inherited ones ask.

## Bookkeeping is not charged

| Limit | Rule |
|---|---|
| 1 KiB of kept names | The libraries' records give way when it is full. Leaving them out always would have cost a worker the records that it is shown unasked. |
| 1 MiB a run, and a full disk | A history's line does not count. A library's outcome run has 4 MiB. |
| 64 effects | Those with an origin are counted apart. |

The 4 MiB first had no bound on framing, which a handler could multiply with tiny records. A run with over 32,768 names, values and effects now has only the usual limit.

## The price

- In `testing/primary-cost/run` with the plain jar, on a shared machine, an order took 0.99, 0.99 and 0.99 of its time before, in three pairs. It logs the same 690 bytes. Without escape analysis it allocates 17,965 bytes in place of 17,924, and that pair's ratio was 1.05. The joined jar's was 0.96. The marketplace was not timed.
- A key whose queue never empties keeps all its records. After 200 s with a retention of 10 s, such a key had all of its 200 records with a lifetime of 1 s, and another key of its group had 4. They went once the queue was empty.
- `settled` may give 202 needlessly: a command that has stored waits for later commands' effects of its key too. A queued call's last close is noticed within 50 ms.
- A timer that a sequence's handler or a saga's last handler sets pins each record of its key. [One pass serves a key for ten minutes](../../bugs/applications/sequence-with-a-timer-drains-in-square-time.md).
- A worker's sequence sends each effect twice when its queue is idle, once to be checked.
- While a group is at level 12, a stored message has no hops, so a loop through a sequence is not stopped. And `settled` does not wait for the follow-ons of another command's effect.
