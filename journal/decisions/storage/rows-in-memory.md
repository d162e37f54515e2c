# One index for a primary's rows

Status: in force.

This replaces the pinned slots of [rows for waiting handlers](rows-for-waiting-handlers.md).

## The problem

A row could be in three generations of recent rows, two of cached permanent rows, a map of pinned rows or a map of rows being
fetched. An absent row, which is half of what an order looks up, missed the processor's cache in five tables. In a profile of five
nodes at 30,000 orders a second, those tables took 9.1 µs an order, and nothing bounded the recent rows' memory.

## The design

One table of 8-byte cells points into pages of packed rows. An absent row costs one miss, and a present one two.

| Question | Rejected | Chosen |
|---|---|---|
| How many queues of pages? | One. Accounts would be copied forward on every lap: by estimate, five copies an order. | Two: small permanent rows, and all the rest |
| How do cells go when a page does? | Leaving them to be swept, which needs page numbers that never repeat | Each page lists its rows' hashes. A first pass reads their cells, so the misses overlap. |
| How does a waiting handler keep its rows? | A map of pinned rows, which every look-up had to ask | It pins the oldest page that it needs in each queue. Queues drop pages in order, so that also keeps whatever is written later. |
| The rows inherited from the log? | Copying them in, on the loop, at a take-over | They stay in their own table until a checkpoint covers them. |
| The second spelling of an idempotency key? | One hash for both spellings, which would let a client make keys collide | It is looked for only while the store has rows of 1.0.0, which it knows by their hash, or the primary has inherited rows. Overlapping the two look-ups was not enough: the store's filters add three misses to each. |

The node's primaries share one budget. While it is not spent, a recent row stays for 3 s. Once it is, stored rows go at once, and a
primary that still holds more than its share refuses commands until a checkpoint comes.

## What each change gains

One primary in one thread, with Larkfield, its outbox and compression, but no network or store. The builds take turns in one JVM, ten
orders at a time, with 4 MB written in between to empty the caches. The machine was busy, so the level moved by half from one round to
the next, but two copies of one build stayed within 2% of each other (6% in the last row). Each figure is µs of CPU an order, for four rounds.

| Change | Before | After |
|---|---|---|
| The index, with one copy of a value on its way out and one body for equal effects | 25.5, 28.8, 27.9, 32.9 | 21.4, 23.7, 22.6, 26.0 |
| [Binding without Jackson](../values/binding-without-jackson.md) | 26.2, 24.7, 34.7, 35.5 | 23.7, 22.4, 30.9, 31.8 |
| No lock in the watchdog's timer (not kept) | 23.7, 22.4, 30.9, 31.8 | 23.7, 22.3, 30.7, 31.6 |
| The whole transaction reused (not kept) | 23.7, 22.4, 30.9, 31.8 | 23.3, 21.8, 30.2, 31.1 |
| Only its table of touched records reused; two copies of each | 22.4, 22.4, 21.5, 32.0; 22.9, 23.1, 21.8, 32.9 | 21.4, 21.6, 20.7, 30.5; 22.6, 22.8, 21.7, 32.6 |

A transaction that is reused whole is not safe. A handler that keeps it, or a run that was left behind, would write into another key's
run. So each run gets a small object of its own, and the table behind it is reused.

In five nodes' profiles, the index took 4.6 µs an order where the tables had taken 9.1. Encoding the client's answer when it is
decided took 0.5, where encoding it after the commit had taken 2.2.

A take-over of 200,000 outcomes, with 100,000 rows read from the real store and 400,000 new effects, took 1.1 to 1.6 s of the loop's
CPU and 1.5 to 1.7 s in all, in four runs on the busy machine. That is one primary in one process, with a service that answers at once.

With all orders on one key, the index, the handlers, JSON and the code around them took about 18 µs an order, of 56 on the loop. That
run settled 17,100 of 20,000 orders a second, and one with a single group 12,300 of 35,000. The largest item left here is 3.5 µs of cache
misses in the index. They could overlap only if an outcome said beforehand which rows its handler will read.

## Wrong guesses

- That the exception which abandons a run would dominate a take-over with cold rows. It does not show in that profile. Compression and
  cache misses on the effects do.
- That separate runs could show a gain of 1 µs. Equal runs on one virtual machine differed by a factor of two.
