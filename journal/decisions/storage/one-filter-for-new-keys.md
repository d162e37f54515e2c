# One filter for new keys

Status: in force.

## The problem

A command mostly looks for rows that do not exist: its idempotency record, and the records that it is about to create. An order makes three such look-ups.
Each asked the index of the row log, the filter of the ordered store, and the open index or key map of each of five buckets. That is about 15 lines in as many pages.
At the peak they took 6 of the engine's 79 µs. On these virtual machines a miss takes 250 to 400 ns, even in a table of 8 MB.

The harness had an empty store, and showed none of it. With `-Dstore=FOLDER` it now has a real one, with the headline's customers, reads and retention.

## Options

Each was [switched at random in one process](../applications/one-runner.md#how-it-was-measured), on a busy machine, to about 0.5%.

| By itself | A primary's time | |
|---|---|---|
| Ablation: a command's new keys never ask the store | −10.7% | The bound |
| Ablation: they read one word of one table | −9.0% | |
| Read all the tables before awaiting any | −0.2% | Built, and taken back |
| Also read ahead the idempotency records and recurring records of all waiting commands | −0.2, +0.2% | Built, and taken back |
| **One Bloom filter over all of a group's blocks** | **−4.0%** | `ExpiringKeys` |
| **One word of shapes before each table of permanent rows** | **−3.1%** | `KeyShape` |

The two that lost are the commit "Read the waiting commands' rows ahead, and ask all of a store's tables at once".

**The filter** takes 1.6 bytes a key. It forgets nothing, so the store's own thread builds it again from the files' indexes once it has taken four fifths as many keys again.
Only a group that the node leads has one, and only from the memory that all key maps leave. So a large store loses no map to it, and a new primary goes without for a moment.

**A key's shape** is its kind and the length of its name. Permanent rows have few shapes, since their names are mostly constants. If they have all 64, look-ups cost what they did.

The primary's own index now has a table for each shape. Rows that live for seconds had shared one table of 2 MB with the accounts, and now have three of 128 KB.
Two groups with that and two without, in one process, differed by 1.3 ± 0.5%.

## Reading a row that is there

A read decoded a whole block, since a key's last change holds. But a frame lists its changes' hashes in order, so the reader knows which change is the last that can be the key's, and stops there.
That halves the decoding with no new format, for −1.1% of a primary's time. At the peak blocks are larger, and decoding took 3 µs an order.
The frame and the index's page are read into buffers that the thread keeps, for −1.1% and 1.3 KB an order. Remembering the last page for the next look-up gained nothing.

## Wrong guesses

- That the look-ups waited for one miss after another, and that overlapping them would do. It moved the time and saved none: a turn has four commands, and they pay twice for keys and hashes. Touching fewer lines was what paid.
