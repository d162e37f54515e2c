# A settled Larkfield order of the last release read as placed again

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** The plain Larkfield of e92b62ad settled orders, with a retention of 28 s. After an upgrade, the customers placed more orders, whose calls
overlapped. Then 5 of 18 sampled old orders read `placed` again. A cancel of one got 200, and refunded nothing.

**Cause.** A record that came due while its key was busy gained time, and a later one that came due while it was idle did not. So an order outlived its progress
record, and Larkfield takes an old order with no progress for one that was just placed.

**Fix.** Extending keeps a key's records in order.

- Due records go into the very next bucket, which overtakes nothing. A search that has found some is no longer ended early.
- A key with 32 or more due records or KiB still gains time, and is *held* until then: its other records are moved there too as they come due. One row lists the holds for later primaries.
- A command [extends only the overdue records that it read](../storage/early-read-reorders-expiry.md), and by the least that will do. Larkfield always reads an order and its progress together.
- The rounding that a delay causes [never goes back](../storage/hand-over-after-an-outage-reorders-expiry.md).

**Cost.** A small key that is never idle is copied in every round, and so is a large one once the row has 16 KiB of keys. While a group has a hold, its expiry waits for checkpoints.
A held key's later records stay as long as its first. Each take-over reads one more row.

**What is left.** As on e92b62ad, and as the manual says, a record can outlast later ones if it alone is read after its lifetime. Larkfield never reads an order alone. Records that
e92b62ad itself [wrote out of order](../storage/old-order-in-a-wide-bucket.md) stay so.

**Tried and failed.** [Limiting what a record gains](../storage/often-idle-key-keeps-its-records.md) only shortened the time for which it showed. Larkfield cannot tell the two cases apart, since their
records are the same. With no gain at all, a large key is copied whole in every round. Searching the whole key at each read of a due record lets steady reads keep a round from ending.

**Test.** `BusyKeyExpiryTest.laterRecordsOutliveThoseThatABusySpellKept`, and the four tests after it.
