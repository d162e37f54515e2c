# The receiver's stores, and the simulated services

Status: in force.

## The problem

An effect happens once only if the service's action and its record of the effect's ID cannot come
apart in a crash. The simulated services must show that at a million calls a second, on the machine
that also runs the nodes.

## Tying the action to the ID

1. **Reserve, act, resolve.** It works for any action, at the price of three syncs in a row and a
   look into the service's own records after a crash. It is `Receiver.reserve`. We first meant the
   simulated services to use it, and dropped that before building it: their ledger would not have been
   in the order of the decisions, so the audit could have judged the fence only by clocks.
2. **The service's log commits with the journal.** Each journal batch names the length of the ledger,
   which is synced first and cut back to that length at boot. This is `Receiver.transact`, and what the
   services use. Cutting the ledger cannot hide a journal that lost an answered call: Semel would not
   send that call again, and the audit would report it lost.
3. **The service's own database transaction**: `JdbcReceiver`.

The choices on this page were made by reasoning, and checked by tests rather than timed against each other.

## In PostgreSQL

- Calls hold an advisory lock on their group shared, and a fence takes it alone. `SELECT ... FOR SHARE`
  on the fence's row would be portable, but new sharers pass a waiting writer, so a deposed primary
  that kept sending could hold its successor's fence off.
- An effect inserts its row first and looks at the closed ranges second. In the other order, a close
  that commits between the two removes the old row unseen, and the service acts again.
- The highest sequence is computed when asked for, or every call of a source would queue for one row.

## Compaction

A snapshot of the whole state would stop every call while it was written, and needs a second format.
Instead each record is harmless to repeat, and the receiver restates one source a call into a new file.

## What a simulated call costs

The aim was 5 µs. One notification service with one event loop, at 160,000 calls/s over 16 HTTP/2
connections, used 6.9 to 7.6 µs of CPU a call (whole process, two-second windows, a shared 32-core machine
under a load average of 17). That is 7 cores at a million calls a second.

| Share of the loop's samples | |
|---|---|
| Decoding HTTP/2 frames and headers | 21% |
| Parsing the JSON body | 13% |
| Encoding headers | 10% |
| The receiver's tables and journal records | about 8% |

A first profile put the cost in sending a delayed reply, so replies are now worded on arrival, while the
call is still in the cache. With a pre-touched heap as well, the figure went from 6.6-8.8 µs to the one
above, which is within the noise. The rest of the profile is flat.

## Can `check-receiver` fail?

Its test puts 17 separate mistakes in front of the real library, such as views kept as doubles,
deduplication by highest sequence, and a `taken` that leaves out effects in progress. Each is reported by
the check that is meant to find it. Two of them are races, and are found only when the service's action
lasts long enough to be raced; the test gives those up to 50 ms.
