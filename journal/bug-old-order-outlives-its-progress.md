# A settled Larkfield order of the last release reads as placed again

Open.

**Found by** a model, testing from outside.

**How it showed.** The plain Larkfield of e92b62ad settled orders, with a retention of 28 s. After an upgrade, the customers placed more orders, whose calls
overlapped. Then 5 of 18 sampled old orders read `placed` again. A cancel of one got 200, and refunded nothing.

**Cause.** A record that comes due while its key is busy is extended, and one that comes due while it is idle is not. So an order can outlive its progress
record, which was written later. Larkfield takes an old order with no progress record for one that was just placed.

**Tried and failed.** [Limiting what a record gains](bug-often-idle-key-keeps-its-records.md) shortens the time for which it shows, but does not keep the two
records in order. Larkfield cannot tell the two cases apart, since their records are the same. Extending a key's later records with its due ones is left to try.

**Test.** `LarkfieldTest.oneThatItSettledIsNotCancelledOnceItsProgressHasExpired`, which is expected to fail.
